package wold.gateway.api.item;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import wold.gateway.api.parameter.Parameter;

/** The kinds of write to one item, and the members that each accepts. */
public enum WriteKind {
    PUT,
    UPDATE,
    DELETE,
    CONDITION_CHECK;

    /** Returns the members of the action in a transaction. */
    Set<Parameter> listActionParameters() {
        Set<Parameter> parameters = EnumSet.of(
                Parameter.TABLE_NAME,
                this == PUT ? Parameter.ITEM : Parameter.KEY,
                Parameter.CONDITION,
                Parameter.NAMES,
                Parameter.VALUES,
                Parameter.RETURN_VALUES_ON_FAILURE);
        if (this == UPDATE) {
            parameters.add(Parameter.UPDATE);
        }
        return parameters;
    }

    /** Returns the members of the operation of its own. */
    Set<Parameter> listRequestParameters() {
        Set<Parameter> parameters = listActionParameters();
        Collections.addAll(
                parameters,
                Parameter.RETURN_VALUES,
                Parameter.RETURN_CAPACITY,
                Parameter.RETURN_METRICS,
                Parameter.EXPECTED,
                Parameter.CONDITIONAL_OPERATOR);
        if (this == UPDATE) {
            parameters.add(Parameter.ATTRIBUTE_UPDATES);
        }
        return parameters;
    }

    /** Returns the order in which DynamoDB lists the invalid members of the operation of its own. */
    List<String> listMemberOrder() {
        return switch (this) {
            case PUT ->
                List.of(
                        "returnValues",
                        "conditionalOperator",
                        "item",
                        "returnValuesOnConditionCheckFailure",
                        "returnConsumedCapacity",
                        "returnItemCollectionMetrics",
                        "tableName");
            case UPDATE ->
                List.of(
                        "returnConsumedCapacity",
                        "tableName",
                        "returnValues",
                        "conditionalOperator",
                        "returnValuesOnConditionCheckFailure",
                        "returnItemCollectionMetrics",
                        "key");
            case DELETE, CONDITION_CHECK ->
                List.of(
                        "returnValues",
                        "conditionalOperator",
                        "returnValuesOnConditionCheckFailure",
                        "returnConsumedCapacity",
                        "returnItemCollectionMetrics",
                        "key",
                        "tableName");
        };
    }
}
