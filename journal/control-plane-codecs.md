# Protocol Buffers for the cluster map

**Question.** `ClusterMapCodec` and `MapCommandCodec` have 935 handwritten lines, and a review proposed Protocol Buffers for cluster version 6. This was decided by reading; nothing was built or measured.

| what it would change | in 0.6.0 | in 0.7.0 |
| --- | --- | --- |
| The map's decoder | Stays, since stored maps of every release must open | Stays |
| The map's encoder, and both directions of the commands | Stay, for nodes of 0.5.0 | Could go |
| Added | A schema, conversions between generated classes and about 40 records, `protoc` in the build, and a third party's jar | The same |

The conversions would be about as long as the code that they replace, which is one line for each field. Gossip also sends only the sections whose bytes have changed, and `decode` reuses the members if their bytes are equal.
Both need one encoding for each value, which Protocol Buffers does not promise across its versions.

Its tolerance of unknown fields would remove no version check either. An earlier node that drops or ignores a field still acts on the wrong map, so each new field needs `finalize` as before.

**Decision.** Keep the codecs.
