package wold.check;

/** A violation after which a run cannot continue. */
final class BrokenPromiseException extends RuntimeException {
    final Promise promise;

    BrokenPromiseException(Promise promise, String message) {
        super(message);
        this.promise = promise;
    }
}
