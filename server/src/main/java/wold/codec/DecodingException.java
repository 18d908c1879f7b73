package wold.codec;

/** Bytes do not follow the expected format. */
public final class DecodingException extends RuntimeException {
    public DecodingException(String message) {
        super(message);
    }
}
