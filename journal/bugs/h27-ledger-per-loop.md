# H27: one hot item filled a loop's ledger

- **Found by** the model tester for stress (`stress/hot_item_fills_loop_ledger`): other tables were throttled for ten minutes with the ledger at 4% of `memory_mib`.
- **Cause.** The limits of the ledger and of returned items were divided by the loops, but all entries of a plain write's item go to one loop.
- **Fix.** Both limits apply to the node. The loops also share their free pages (`LedgerMemory`), since each could otherwise retain a whole limit in turn.
- **Tests.** `NodeLimitTest.admitsAsManyWritesOfOneItemAsOfSpreadItems` fails on the old code. `LedgerPagePoolTest` covers the reuse of pages, and fails if each loop has its own. The script passes.
- **Cost.** One lock per 8 KB page. A ledger that is full throttles all loops of its node at once.
