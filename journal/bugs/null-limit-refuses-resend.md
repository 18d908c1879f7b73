# The resend of a committed transaction was refused for its null members

**Found by** a model tester of the fixes (`null_limit_depends_on_patterns`). It was a regression of 3424cb5d.

**Symptom.** A client sent the nine unset members of each attribute value as null. One node committed its transaction with 4,500 nulls, and another refused the resend with `ValidationException`.

**Cause.** The limit of 4,000 null members overlooked attribute values, and a loop counted none in an object that matched one of its learned patterns.

**Fix.** The count is deleted. [Its replacement](null-members-stall-loop.md) judges each member by itself, so a pattern cannot change the result.

**Test.** `ExpandingRequestTest.acceptsTheNullMembersOfManyAttributeValues` failed before.

**Cost.** None.
