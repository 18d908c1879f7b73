package wold.metadata;

import org.jspecify.annotations.Nullable;
import wold.metadata.rights.Rights;

/**
 * A SigV4 credential. Only {@code lastUseMillis} changes after its creation. Times are wall time, or 0 if absent.
 *
 * @param secret {@link #UNKNOWN_SECRET} only in the bootstrap map of a node that cannot decrypt it
 * @param name empty if it has none
 */
public record AccessKey(
        String id,
        String secret,
        Rights rights,
        String name,
        long creationMillis,
        long expiryMillis,
        long lastUseMillis) {
    public static final String UNKNOWN_SECRET = "";

    /** Bounds the rate at which the use of one key changes the cluster map. */
    public static final long MIN_USE_INTERVAL_MILLIS = 30 * 60_000;

    public AccessKey(String id, String secret, Rights rights) {
        this(id, secret, rights, "", 0, 0, 0);
    }

    public AccessKey(String id, String secret, boolean dataRights, boolean adminRights) {
        this(id, secret, Rights.createFromFlags(dataRights, adminRights, false));
    }

    /** Returns whether {@code other} is this key, possibly from another version of the cluster map. */
    public boolean isSameKey(@Nullable AccessKey other) {
        return other != null && id.equals(other.id) && secret.equals(other.secret);
    }

    /** Such a key can create and delete every key. The cluster always keeps one. */
    public boolean isUnlimitedAdmin() {
        return expiryMillis == 0 && rights.coversRights(Rights.ADMIN);
    }

    /** Returns whether this key, given the right to manage keys, may create, list and delete {@code other}. */
    public boolean mayManageKey(AccessKey other) {
        return isUnlimitedAdmin()
                || (rights.coversRights(other.rights)
                        && (expiryMillis == 0 || (other.expiryMillis != 0 && other.expiryMillis <= expiryMillis)));
    }

    public AccessKey withSecret(String newSecret) {
        return new AccessKey(id, newSecret, rights, name, creationMillis, expiryMillis, lastUseMillis);
    }

    /** Returns this key if {@code useMillis} is less than {@link #MIN_USE_INTERVAL_MILLIS} after its recorded use. */
    public AccessKey withUse(long useMillis) {
        return useMillis - lastUseMillis < MIN_USE_INTERVAL_MILLIS
                ? this
                : new AccessKey(id, secret, rights, name, creationMillis, expiryMillis, useMillis);
    }

    @Override
    public String toString() {
        return "AccessKey[id=" + id + "]";
    }
}
