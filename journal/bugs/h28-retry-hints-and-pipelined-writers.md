# H28: retry hints of minutes, and starving writers of pipelined items

Found by the model testers of histories and of the commit protocol. The three scripts pass, and each test fails on the old code.

| script and symptom | cause | fix | test |
| --- | --- | --- | --- |
| `history/retry_hint_after_stall`: hints of 4 to 11 s, and up to 207 s under load | The transactions of one stall replaced all 16 samples of the hold time | Overlapping holds are one sample. A hint is at most 4 s | `ContentionTrackerTest.countsTheHoldsOfOneStallAsOneSample`, `boundsRetryDelaysAfterALastingFault` |
| `history/checked_item_write_starves`: up to 40 tries | Only overlapping checks caused a reservation | Any shared mark does | `ProgressTest.appliesSecondTryOfAWriteBetweenConsecutiveChecks` |
| `commit/pipelined_growing_item`: 64 to 73% commits | The allowance was the reported size, which each commit outdated | A final `Prepare` allows the rest of the 4 MB | `LargeItemTest.commitsPipelinedUpdatesThatEachEnlargeTheItem` |

**Cost.** A write that meets a single check, and is not retried, now rejects that item's checks for up to 500 ms. The hold time follows a change after eight consecutive holds.
