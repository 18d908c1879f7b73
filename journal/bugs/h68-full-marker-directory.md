# H68: a full marker directory stopped a start with `InternalError`

**Found by** a review, and confirmed on a real node with a full tmpfs in a private namespace.

**Cause.** The new marker file was a hole. The first access through its mapping raised SIGBUS, which the JVM reports without a file or a cause.

**Fix.** A marker without content is written through its channel first. The start now ends with one line that names the file and "No space left on device".
A marker with content is not written, because that would break its seal.

**Test.** `FullMarkerDirectoryTest`, seen failing without the fix. It is skipped where user namespaces are not permitted.

**Cost.** None.
