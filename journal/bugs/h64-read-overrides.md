# H64: `WoldClient.getItem` discarded a request's override configuration

**Found by** a model tester of the clients, from the code.

**Cause.** The call's timeout replaced the whole configuration, with any credentials and headers of the request.

**Fix.** Only the timeout is replaced.

**Test.** `WoldClientTest.keepsTheOverridesOfARead` fails without the fix.

**Cost.** None.
