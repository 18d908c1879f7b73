package wold.ledger;

import wold.item.Digest;

/** What the ledger holds for a token: the digest of its payload and its encoded outcome. */
public record LedgerEntry(Digest payload, byte[] outcome) {}
