package wold.gateway.header;

import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The lowercase name of a request header. Each name that the gateway reads has a slot, so that finding its value is an
 * array access.
 *
 * @param slot below {@link #SLOT_COUNT}, or {@link #NO_SLOT}
 */
public record HeaderName(AsciiString text, int slot) {
    public static final int NO_SLOT = -1;

    private static final List<HeaderName> SLOTTED_NAMES = new ArrayList<>();

    public static final HeaderName METHOD = assignSlot(":method");
    public static final HeaderName PATH = assignSlot(":path");
    public static final HeaderName AUTHORITY = assignSlot(":authority");
    public static final HeaderName HOST = assignSlot("host");
    public static final HeaderName AUTHORIZATION = assignSlot("authorization");
    public static final HeaderName CONTENT_TYPE = assignSlot("content-type");
    public static final HeaderName CONTENT_LENGTH = assignSlot("content-length");
    public static final HeaderName CONTENT_ENCODING = assignSlot("content-encoding");
    public static final HeaderName DATE = assignSlot("x-amz-date");
    public static final HeaderName TARGET = assignSlot("x-amz-target");
    public static final HeaderName INVOCATION_ID = assignSlot("amz-sdk-invocation-id");
    public static final HeaderName SDK_REQUEST = assignSlot("amz-sdk-request");
    // The PHP and Android SDKs send these two instead.
    public static final HeaderName AWS_INVOCATION_ID = assignSlot("aws-sdk-invocation-id");
    public static final HeaderName AWS_SDK_RETRY = assignSlot("aws-sdk-retry");
    public static final HeaderName CONNECTION = assignSlot("connection");
    public static final HeaderName TRANSFER_ENCODING = assignSlot("transfer-encoding");
    public static final HeaderName EXPECT = assignSlot("expect");

    public static final int SLOT_COUNT = SLOTTED_NAMES.size();

    /** Few names share a length, so a lookup needs no hash code. */
    private static final HeaderName[][] NAMES_BY_LENGTH = IntStream.rangeClosed(
                    0,
                    SLOTTED_NAMES.stream()
                            .mapToInt(name -> name.text.length())
                            .max()
                            .orElseThrow())
            .mapToObj(length -> SLOTTED_NAMES.stream()
                    .filter(name -> name.text.length() == length)
                    .toArray(HeaderName[]::new))
            .toArray(HeaderName[][]::new);

    private static HeaderName assignSlot(String text) {
        var name = new HeaderName(AsciiString.cached(text), SLOTTED_NAMES.size());
        SLOTTED_NAMES.add(name);
        return name;
    }

    /** Returns the constant for {@code text}, or else a name that refers to {@code text} without copying it. */
    public static HeaderName resolveName(AsciiString text) {
        if (text.length() < NAMES_BY_LENGTH.length) {
            for (HeaderName name : NAMES_BY_LENGTH[text.length()]) {
                if (Arrays.equals(
                        name.text.array(),
                        0,
                        text.length(),
                        text.array(),
                        text.arrayOffset(),
                        text.arrayOffset() + text.length())) {
                    return name;
                }
            }
        }
        return new HeaderName(text, NO_SLOT);
    }

    /** Returns the constants in the order of their slots. */
    public static List<HeaderName> listSlottedNames() {
        return List.copyOf(SLOTTED_NAMES);
    }

    public boolean hasSlot() {
        return slot != NO_SLOT;
    }
}
