# L26: valid requests were refused

**Found by.** A model tester of the API: `api/reserved_word_abandoned`, `api/transaction_key_counted_twice` and `api/legacy_comparison_limit`.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `abandoned` was a reserved word, and `void` was not | A rename across the repository changed the list | The word is restored | `ExpressionCompilerTest.reservesVoidButNotAbandoned` |
| A transaction below 4 MB was cancelled for its size | A vote added the encoded key to the item that contains it | The limit counts items; only the memory budget adds keys | `TokenSchemaTest.countsKeyOnceTowardTheSizeLimit` |
| 150 legacy comparisons did not fit | The limits of a client's expression applied to the generated text | A legacy condition is limited to 150 comparisons instead | `LegacyParametersTest.accepts150ComparisonsOfAnyOperator` |

Each test failed without its fix, and the three scripts pass.

The report also names eight string sets of 408,000 bytes. They are still refused: with the documented header of each element they
exceed 4 MB of stored items.

**Cost.** An expression with a bare `void`, which only 0.2.0 accepted, needs a name placeholder.

**Two leads of the same kind were confirmed.** List indexes from 2^31 to DynamoDB's limit of 4,294,967,294 were refused (`UpdateTest`, `ConditionTest`),
and a long value in a validation message could end in half a surrogate pair (`ValidationOrderTest`). Both are fixed, with unchanged encodings.
