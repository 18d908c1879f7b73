# The error for a transaction's missing member named no action

**Found by** a case of an object mapper that sends an `Update` without an expression.

**Cause.** Required members were checked after the parser had left the action.

**Fix.** A missing table name, key, item, update expression or condition of a check is a violation with the action's path, such as `transactItems.2.member.update.updateExpression`.

**Test.** Four cases of `ItemApiTest.refusesInvalidRequestAndNamesTheCause` failed before.
