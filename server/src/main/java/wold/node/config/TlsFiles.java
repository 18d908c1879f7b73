package wold.node.config;

import java.nio.file.Path;

/** PEM files: the node's certificate chain, its PKCS #8 key, and the authority that signs all nodes' certificates. */
public record TlsFiles(Path certificateFile, Path privateKeyFile, Path caFile) {}
