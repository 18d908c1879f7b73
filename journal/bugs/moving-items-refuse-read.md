# A read was refused for sizes of different moments

**Found by** a model tester of the fixes, as a lead, and shown in the simulator

**Symptom.** A `TransactGetItems` whose items always had 3.6 MB was refused as too large, while transactions moved those items between its shards.

**Cause.** The sizes that confirm a refusal were collected at different moments, and their second pass checked only the term.

**Fix.** From cluster version 5, that second pass is a read's usual one. Cached sizes register only the keys that have one, so writes of small items do not fail it.

**Test.** `LargeItemTest.refusesNoReadForSizesOfDifferentMoments` failed before.

**Cost.** An oversized read of large items that are written meanwhile takes more rounds, and delays their writers as a valid read would.
