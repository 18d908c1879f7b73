package wold.storage.environment;

import wold.crypto.RecordCipher;
import wold.runtime.FaultInjector;
import wold.time.Clock;

/** What the node-wide parts of storage share. */
public record StorageContext(
        StorageEnvironment environment,
        StorageSettings settings,
        Clock clock,
        FaultInjector faults,
        DiskMonitor monitor,
        Keyring keyring) {
    public RecordCipher getCipher() {
        return keyring.getCipher();
    }
}
