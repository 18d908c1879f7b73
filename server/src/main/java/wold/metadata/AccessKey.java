package wold.metadata;

/**
 * A SigV4 credential. Data rights cover item operations and reading table definitions; admin rights cover changes.
 *
 * @param readOnly limits the data rights to reads, and adds backups and status reports; excludes admin rights
 */
public record AccessKey(String id, String secret, boolean dataRights, boolean adminRights, boolean readOnly) {
    public AccessKey(String id, String secret, boolean dataRights, boolean adminRights) {
        this(id, secret, dataRights, adminRights, false);
    }

    @Override
    public String toString() {
        return "AccessKey[id=" + id + "]";
    }
}
