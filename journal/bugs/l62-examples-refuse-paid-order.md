# L62: the examples refused an order that their version of 0.1.0 had paid

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** The CLI, Python and JavaScript examples printed "refused, because another purchase has this order id" for a paid order. They charged nothing.

**Cause.** They compare the payment's `payload_digest` with their own, but in 0.1.0 they stored only the order id.

**Fix.** A payment without a digest and without `key_status` counts as committed, as it did in 0.1.0. The Java example always stored a digest.

**Test.** `ExamplesClusterTest.givesEachOrderOneOutcome` fails without the fix for each of the three.

**Cost.** Such a payment does not identify its purchase, so another purchase with that order id is reported as committed too, as in 0.1.0.
