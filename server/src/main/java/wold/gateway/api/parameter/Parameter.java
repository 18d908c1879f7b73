package wold.gateway.api.parameter;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The members that item operations share. The expressions are adjacent, and so are the legacy parameters. */
public enum Parameter {
    TABLE_NAME("TableName"),
    INDEX_NAME("IndexName"),
    KEY("Key"),
    KEYS("Keys"),
    ITEM("Item"),
    PROJECTION("ProjectionExpression"),
    UPDATE("UpdateExpression"),
    CONDITION("ConditionExpression"),
    FILTER("FilterExpression"),
    KEY_CONDITION("KeyConditionExpression"),
    NAMES("ExpressionAttributeNames"),
    VALUES("ExpressionAttributeValues"),
    RETURN_VALUES("ReturnValues"),
    RETURN_VALUES_ON_FAILURE("ReturnValuesOnConditionCheckFailure"),
    RETURN_CAPACITY("ReturnConsumedCapacity"),
    RETURN_METRICS("ReturnItemCollectionMetrics"),
    CONSISTENT_READ("ConsistentRead"),
    SELECT("Select"),
    LIMIT("Limit"),
    START_KEY("ExclusiveStartKey"),
    SCAN_FORWARD("ScanIndexForward"),
    SEGMENT("Segment"),
    TOTAL_SEGMENTS("TotalSegments"),
    ATTRIBUTES_TO_GET("AttributesToGet"),
    ATTRIBUTE_UPDATES("AttributeUpdates"),
    EXPECTED("Expected"),
    QUERY_FILTER("QueryFilter"),
    SCAN_FILTER("ScanFilter"),
    CONDITIONAL_OPERATOR("ConditionalOperator"),
    KEY_CONDITIONS("KeyConditions");

    private static final Map<String, Parameter> BY_MEMBER_NAME = Arrays.stream(values())
            .collect(
                    Collectors.toMap(Parameter::getMemberName, Function.identity(), (first, _) -> first, HashMap::new));

    private final String memberName;

    Parameter(String memberName) {
        this.memberName = memberName;
    }

    static @Nullable Parameter findParameter(String memberName) {
        return BY_MEMBER_NAME.get(memberName);
    }

    public String getMemberName() {
        return memberName;
    }
}
