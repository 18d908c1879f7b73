# Client connections decrypted one TLS record for each call

**Found by** a model's reading of Netty's bytecode.

**Cause.** The fix of [N21](n21-padded-close-notify.md) took its engine from `newEngine`, which imitates the JDK's. `newHandler` creates one that decrypts all records of a read.

**Fix.** `HalfCloseSslHandler` takes the engine of such a handler.

**Test.** In `HalfCloseSslHandlerTest`, ten records of one read gave ten buffers, and now give one. The gain in CPU time was not measured.
