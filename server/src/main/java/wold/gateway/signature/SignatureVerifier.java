package wold.gateway.signature;

import io.netty.util.AsciiString;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wold.codec.AsciiScans;
import wold.gateway.header.HeaderName;
import wold.metadata.AccessKey;
import wold.time.RetentionPolicy;

/** Checks the SigV4 signature of {@code POST /} requests. One thread may use an instance. */
public final class SignatureVerifier {
    /** A signature is valid for up to twice this time, for which the ledger must keep an expired record. */
    private static final long MAX_SKEW_SECONDS = RetentionPolicy.MAX_SIGNATURE_SKEW.toSeconds();

    private static final int MAX_CACHE_ENTRIES = 1024;
    private static final List<AsciiString> REQUIRED_HEADERS = List.of(SignatureHeaders.DATE, SignatureHeaders.TARGET);
    private static final Pattern AUTHORIZATION = Pattern.compile(CanonicalRequest.ALGORITHM
            + " +Credential=([^/, ]+)/([^, ]+) *, *SignedHeaders=([^, ]+) *, *Signature=[^, ]{64}");

    private final String region;
    private final Function<String, @Nullable AccessKey> accessKeys;
    private final CanonicalRequest request = new CanonicalRequest();

    /** By the part of {@code Authorization} before the signature, which a client repeats all day. */
    private final Map<AsciiString, Credential> credentials = new HashMap<>();

    private final Map<AsciiString, Long> secondsByTimestamp = new HashMap<>();

    // Most requests repeat the previous one's credential and timestamp, and a comparison touches less memory than a
    // map.
    private @Nullable Credential lastCredential;
    private AsciiString lastTimestamp = AsciiString.of("19700101T000000Z");
    private long lastSecond;

    /** The headers of a request. */
    public interface Headers {
        /** Returns the header's value, or its values joined by commas. */
        @Nullable
        AsciiString getHeader(HeaderName name);
    }

    private record Credential(
            AsciiString prefix,
            AccessKey accessKey,
            AsciiString day,
            SigningKey signingKey,
            AsciiString signedHeaders,
            HeaderName[] headerNames) {}

    public SignatureVerifier(String region, Function<String, @Nullable AccessKey> accessKeys) {
        this.region = region;
        this.accessKeys = accessKeys;
    }

    public Verification verify(Headers headers, byte[] body, int length, long wallMillis) {
        AsciiString authorization = headers.getHeader(HeaderName.AUTHORIZATION);
        if (authorization == null) {
            return new Verification.Unsigned();
        }

        int prefixLength = Math.max(0, authorization.length() - CanonicalRequest.SIGNATURE_CHARS);
        AsciiString prefix = authorization.subSequence(0, prefixLength, false);
        if (lastCredential == null || !lastCredential.prefix().equals(prefix)) {
            lastCredential = credentials.get(prefix);
        }
        Credential cached = lastCredential;
        if (cached != null) {
            AccessKey accessKey = cached.accessKey();
            if (accessKey.equals(accessKeys.apply(accessKey.id()))) {
                return verifyRequest(cached, authorization, headers, body, length, wallMillis);
            }
        }

        Matcher parts = AUTHORIZATION.matcher(authorization);
        if (!parts.matches()) {
            return new Verification.Incomplete("Authorization must have the form '" + CanonicalRequest.ALGORITHM
                    + " Credential=<key id>/<scope>, SignedHeaders=<names>, Signature=<64 hexadecimal digits>'");
        }
        List<AsciiString> headerNames = Arrays.stream(parts.group(3).split(";"))
                .map(AsciiString::cached)
                .toList();
        if (!headerNames.containsAll(REQUIRED_HEADERS)
                || !(headerNames.contains(HeaderName.HOST.text())
                        || headerNames.contains(HeaderName.AUTHORITY.text()))) {
            return new Verification.Incomplete(
                    "SignedHeaders must include host or :authority, and " + REQUIRED_HEADERS);
        }
        // Each name is hashed with its value, so repeats would multiply the work that an unsigned request can cause.
        if (headerNames.stream().map(AsciiString::toLowerCase).distinct().count() != headerNames.size()) {
            return new Verification.Incomplete("SignedHeaders must not repeat a name");
        }
        AccessKey accessKey = accessKeys.apply(parts.group(1));
        if (accessKey == null || accessKey.secret().equals(AccessKey.UNKNOWN_SECRET)) {
            return new Verification.UnknownKey();
        }
        String scope = parts.group(2);
        String day = scope.substring(0, Math.min(scope.length(), SignatureHeaders.DAY_CHARS));
        if (!scope.equals(SigningKey.formatScope(day, region))) {
            return new Verification.Invalid("Credential should be scoped to " + SigningKey.formatScope("<date>", region)
                    + ", but the scope is " + scope);
        }
        var credential = new Credential(
                copyText(prefix),
                accessKey,
                AsciiString.of(day),
                new SigningKey(accessKey.secret(), day, region),
                AsciiString.of(parts.group(3)),
                headerNames.stream().map(HeaderName::resolveName).toArray(HeaderName[]::new));
        Verification result = verifyRequest(credential, authorization, headers, body, length, wallMillis);
        if (result instanceof Verification.Verified) {
            putBounded(credentials, prefix, credential);
            lastCredential = credential;
        }
        return result;
    }

    private Verification verifyRequest(
            Credential credential,
            AsciiString authorization,
            Headers headers,
            byte[] body,
            int length,
            long wallMillis) {
        request.reset();
        for (HeaderName name : credential.headerNames()) {
            AsciiString value = headers.getHeader(name);
            if (value == null) {
                return new Verification.Incomplete("the signed header " + name.text() + " is absent");
            }
            request.addHeader(name.text(), value);
        }
        AsciiString timestamp = Objects.requireNonNull(headers.getHeader(HeaderName.DATE));
        Verification timeFailure = checkTimestamp(timestamp, credential.day(), wallMillis / 1000);
        if (timeFailure != null) {
            return timeFailure;
        }
        byte[] expected = request.sign(credential.signedHeaders(), body, 0, length, timestamp, credential.signingKey());
        int signatureOffset = authorization.arrayOffset() + authorization.length() - expected.length;
        return AsciiScans.equalsInConstantTime(expected, authorization.array(), signatureOffset)
                ? new Verification.Verified(credential.accessKey(), lastSecond)
                : new Verification.Invalid("The request signature we calculated does not match the signature you "
                        + "provided. Check your secret access key and signing method.");
    }

    private @Nullable Verification checkTimestamp(AsciiString timestamp, AsciiString day, long nowSecond) {
        if (!timestamp.equals(lastTimestamp)) {
            try {
                lastSecond = parseTimestamp(timestamp);
            } catch (DateTimeException e) {
                return new Verification.Incomplete("X-Amz-Date must have the form 20270106T093000Z, got " + timestamp);
            }
            lastTimestamp = copyText(timestamp);
        }
        long second = lastSecond;
        if (!day.equals(timestamp.subSequence(0, day.length(), false))) {
            return new Verification.Invalid("the scope's date " + day + " is not that of X-Amz-Date " + timestamp);
        }
        if (Math.abs(second - nowSecond) > MAX_SKEW_SECONDS) {
            return new Verification.Invalid("Signature %s: %s is more than %d seconds from the server's time %s"
                    .formatted(
                            second < nowSecond ? "expired" : "not yet current",
                            timestamp,
                            MAX_SKEW_SECONDS,
                            SignatureHeaders.TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(nowSecond))));
        }
        return null;
    }

    private long parseTimestamp(AsciiString timestamp) {
        Long second = secondsByTimestamp.get(timestamp);
        if (second == null) {
            second = Instant.from(SignatureHeaders.TIMESTAMP_FORMAT.parse(timestamp))
                    .getEpochSecond();
            putBounded(secondsByTimestamp, timestamp, second);
        }
        return second;
    }

    /** A header's value is a view of a buffer that later requests overwrite. */
    private static AsciiString copyText(AsciiString text) {
        return new AsciiString(text.toByteArray(), false);
    }

    private static <V> void putBounded(Map<AsciiString, V> cache, AsciiString key, V value) {
        if (cache.size() >= MAX_CACHE_ENTRIES) {
            cache.clear();
        }
        cache.put(copyText(key), value);
    }
}
