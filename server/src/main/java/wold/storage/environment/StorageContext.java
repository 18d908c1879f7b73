package wold.storage.environment;

import wold.runtime.Clock;
import wold.runtime.FaultInjector;

/** What the node-wide parts of storage share. */
public record StorageContext(
        StorageEnvironment environment,
        StorageSettings settings,
        Clock clock,
        FaultInjector faults,
        DiskMonitor monitor) {}
