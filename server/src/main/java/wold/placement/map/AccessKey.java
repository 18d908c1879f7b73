package wold.placement.map;

/** A SigV4 credential. Data rights cover item operations and reading table definitions; admin rights cover changes. */
public record AccessKey(String id, String secret, boolean dataRights, boolean adminRights) {
    @Override
    public String toString() {
        return "AccessKey[id=" + id + "]";
    }
}
