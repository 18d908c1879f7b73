package wold.node.tls;

import org.jspecify.annotations.Nullable;

/**
 * The state of the certificate that a node presents.
 *
 * @param expiryMillis the earliest end of validity in the chain, the authority included
 * @param reloadError why the files on disk are rejected, or null if they are in use
 */
public record CertificateStatus(long expiryMillis, @Nullable String reloadError) {}
