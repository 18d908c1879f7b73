package wold.simulation;

import java.util.List;
import java.util.SplittableRandom;
import wold.crypto.MasterKey;
import wold.storage.environment.EncryptionSettings;

/** Chooses the master keys of each process, without drawing from the scheduler's random numbers. */
final class SimulatedKeys {
    private static final List<MasterKey> MASTER_KEYS =
            List.of(MasterKey.generateKey(new SplittableRandom(1)), MasterKey.generateKey(new SplittableRandom(2)));

    private SimulatedKeys() {}

    /** With rotations, every third founder is plaintext until its first restart. Half of all starts change the master key. */
    static EncryptionSettings createSettings(SimulatedCluster cluster, SimulatedMachine machine) {
        long nowNanos = cluster.scheduler.getNanos();
        var random = new SplittableRandom(nowNanos * 1000 + machine.getId());
        List<MasterKey> keys = random.nextBoolean() ? MASTER_KEYS : MASTER_KEYS.reversed();
        boolean isPlaintext = nowNanos == 0 && machine.getId() % 3 == 0 && cluster.keyRotationMillis < Long.MAX_VALUE;
        return new EncryptionSettings(isPlaintext ? List.of() : keys, random, cluster.keyRotationMillis);
    }
}
