package wold.transport.netty;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** The subject alternative names of a certificate: its hosts, and the ids of the nodes that may present it. */
public record CertificateNames(List<String> names) {
    private static final String NODE_URI_PREFIX = "urn:wold:node:";

    public static String formatNodeUri(int nodeId) {
        return NODE_URI_PREFIX + nodeId;
    }

    public static CertificateNames readFrom(X509Certificate certificate) {
        try {
            Collection<List<?>> entries = certificate.getSubjectAlternativeNames();
            return new CertificateNames(
                    entries == null
                            ? List.of()
                            : entries.stream()
                                    .map(entry -> String.valueOf(entry.get(1)))
                                    .toList());
        } catch (CertificateParsingException exception) {
            throw new IllegalArgumentException("cannot parse the certificate's subject alternative names", exception);
        }
    }

    /** Returns false for a certificate that an earlier release or another tool issued. */
    public boolean hasNodeIds() {
        return names.stream().anyMatch(name -> name.startsWith(NODE_URI_PREFIX));
    }

    public boolean excludesNodeId(int nodeId) {
        return hasNodeIds() && !names.contains(formatNodeUri(nodeId));
    }

    boolean hasHost(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return names.stream()
                .anyMatch(name -> address == null
                        ? name.equalsIgnoreCase(host)
                        : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
    }
}
