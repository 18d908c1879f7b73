# L58: the error for reversed binary `BETWEEN` bounds quoted an array's identity

**Found by** a model tester of the clients (`between_message_prints_array_address`).

**Symptom.** The message had `{B:[B@2b8cba7e}` instead of the operand.

**Cause.** `Value.toString` concatenated the decoded `byte[]`.

**Fix.** It prints a binary in Base64. The bounds are scalars, and a search found no other message that prints an array or a set or document with binaries.

**Test.** `ExpressionCompilerTest.quotesBinaryBoundsInBase64` fails without the fix. The script passes.

**Cost.** None.
