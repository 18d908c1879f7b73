package wold.check;

/** A violation after which a run cannot continue. */
final class FatalViolationException extends RuntimeException {
    final Promise promise;

    FatalViolationException(Promise promise, String message) {
        super(message);
        this.promise = promise;
    }
}
