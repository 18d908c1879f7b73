package wold.gateway.signature;

import wold.metadata.AccessKey;

/** The result of checking a request's signature. */
public sealed interface Verification {
    /** The holder of {@code accessKey} signed the request recently, at {@code signedSeconds} of its own clock. */
    record Verified(AccessKey accessKey, long signedSeconds) implements Verification {}

    /** The request has no {@code Authorization} header. */
    record Unsigned() implements Verification {}

    /** A header that the signature needs is absent or malformed. */
    record Incomplete(String message) implements Verification {}

    /** The access key is not in the node's cache. */
    record UnknownKey() implements Verification {}

    /** The signature, its scope or its time is wrong. */
    record Invalid(String message) implements Verification {}
}
