# H83: the JavaScript SDK could make no call over HTTP/2

**Found by** a model tester of the clients (`javascript_sdk_http2_refused`).

**Symptom.** With `NodeHttp2Handler`, every call got `IncompleteSignatureException`.

**Cause.** That handler signs `:authority`, and the verifier required `host`.

**Fix.** Either name suffices. A signed `:authority` is read from `host` if a proxy has converted the request to HTTP/1.1.

**Test.** `Http2Test.verifiesSignedAuthority` and `Http1Test.verifiesSignedAuthorityThatAProxyHasConvertedToHost` fail without the fix.
The script passes, directly and through HAProxy.

**Cost.** None.
