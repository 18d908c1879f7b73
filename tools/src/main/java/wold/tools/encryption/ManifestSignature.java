package wold.tools.encryption;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.security.MessageDigest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wold.crypto.MasterKey;
import wold.tools.cluster.CommandException;
import wold.tools.location.Location;

/** The last member of a manifest or an index line of an encrypted backup or archive: the key's id, and the HMAC of all bytes before that member. */
public final class ManifestSignature {
    private static final String MEMBER_START = ",\"woldHmac\":\"";
    private static final String OBJECT_END = "}\n";
    private static final Pattern SIGNED_LINE =
            Pattern.compile("(.*)" + MEMBER_START + "([0-9a-f]+):([0-9a-f]+)\"}\n", Pattern.DOTALL);

    private ManifestSignature() {}

    public static byte[] addSignature(byte[] line, FileCipher cipher) {
        return addSignature(line, "", cipher);
    }

    /**
     * {@code line} is a JSON object and a line feed. It is returned as it is unless {@code cipher} signs manifests.
     *
     * @param context is authenticated but not stored, so that the line is invalid in any other position
     */
    public static byte[] addSignature(byte[] line, String context, FileCipher cipher) {
        if (!cipher.signsManifests()) {
            return line;
        }
        MasterKey key = cipher.keys().getFirst();
        String content = new String(line, 0, line.length - OBJECT_END.length(), ISO_8859_1);
        return (content + MEMBER_START + key.getId() + ":" + key.signManifest((context + content).getBytes(ISO_8859_1))
                        + "\"" + OBJECT_END)
                .getBytes(ISO_8859_1);
    }

    /** Returns null if {@code line} has no signature. */
    public static @Nullable String readKeyId(byte[] line) {
        Matcher matcher = SIGNED_LINE.matcher(new String(line, ISO_8859_1));
        return matcher.matches() ? matcher.group(2) : null;
    }

    public static boolean verifySignature(Location file, byte[] line, FileCipher cipher) {
        return verifySignature(file, line, "", cipher);
    }

    /** Returns false if {@code line}, the content of {@code file}, has no signature. Throws if it has a wrong one, or one of another key. */
    public static boolean verifySignature(Location file, byte[] line, String context, FileCipher cipher) {
        Matcher matcher = SIGNED_LINE.matcher(new String(line, ISO_8859_1));
        if (!matcher.matches()) {
            return false;
        }
        String expected = cipher.requireKey(file, matcher.group(2))
                .signManifest((context + matcher.group(1)).getBytes(ISO_8859_1));
        if (!MessageDigest.isEqual(
                expected.getBytes(ISO_8859_1), matcher.group(3).getBytes(ISO_8859_1))) {
            throw new CommandException(file + " was changed or is damaged: it fails authentication");
        }
        return true;
    }
}
