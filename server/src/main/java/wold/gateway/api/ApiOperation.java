package wold.gateway.api;

import java.util.List;
import java.util.function.Function;
import wold.gateway.api.admin.AccessKeyRequests;
import wold.gateway.api.admin.ResetDateFloorRequest;
import wold.gateway.api.item.BatchGetRequest;
import wold.gateway.api.item.BatchWriteRequest;
import wold.gateway.api.item.GetRequests;
import wold.gateway.api.item.RangeRequest;
import wold.gateway.api.item.TransactWriteRequest;
import wold.gateway.api.item.TransactionStatusRequests;
import wold.gateway.api.item.WriteItemRequest;
import wold.gateway.api.item.WriteKind;
import wold.gateway.api.stream.DescribeStreamRequest;
import wold.gateway.api.stream.GetRecordsRequest;
import wold.gateway.api.stream.GetShardIteratorRequest;
import wold.gateway.api.stream.ListStreamsRequest;
import wold.gateway.api.stream.UpdateStreamRetentionRequest;
import wold.gateway.api.table.ContinuousBackupsRequests;
import wold.gateway.api.table.CreateTableRequest;
import wold.gateway.api.table.DeletedTableRequests;
import wold.gateway.api.table.PublishTablesRequest;
import wold.gateway.api.table.TableRequests;
import wold.gateway.api.table.TagRequests;
import wold.gateway.api.table.TimeToLiveRequests;
import wold.metadata.AccessKey;

/**
 * An operation of the API.
 *
 * @param preparer reads the request's members, validates them without any effect, and returns the task that executes
 *     the request. It runs again after a refresh of the catalog.
 */
record ApiOperation(String name, Access access, Function<Call, Runnable> preparer) {
    /** What an operation does, which decides the rights that it needs. */
    enum Access {
        READ_ITEMS("read or data"),
        WRITE_ITEMS("data"),
        READ_TABLES("read, data or admin"),
        /** Status reports. */
        INSPECT("read or admin"),
        BACK_UP("read or all"),
        LIST_KEYS("admin"),
        /** Changes tables, keys or nodes. {@link AuditedRequest} logs each request. */
        ADMINISTER("admin");

        final String requiredRights;

        Access(String requiredRights) {
            this.requiredRights = requiredRights;
        }

        boolean isGrantedTo(AccessKey key) {
            return switch (this) {
                case READ_ITEMS -> key.dataRights();
                case WRITE_ITEMS -> key.dataRights() && !key.readOnly();
                case READ_TABLES -> key.dataRights() || key.adminRights();
                case INSPECT -> key.readOnly() || key.adminRights();
                case BACK_UP -> key.dataRights() && INSPECT.isGrantedTo(key);
                case LIST_KEYS, ADMINISTER -> key.adminRights();
            };
        }
    }

    static List<ApiOperation> listOperations() {
        return List.of(
                new ApiOperation("TransactWriteItems", Access.WRITE_ITEMS, TransactWriteRequest::new),
                new ApiOperation("PutItem", Access.WRITE_ITEMS, call -> new WriteItemRequest(call, WriteKind.PUT)),
                new ApiOperation(
                        "UpdateItem", Access.WRITE_ITEMS, call -> new WriteItemRequest(call, WriteKind.UPDATE)),
                new ApiOperation(
                        "DeleteItem", Access.WRITE_ITEMS, call -> new WriteItemRequest(call, WriteKind.DELETE)),
                new ApiOperation("BatchWriteItem", Access.WRITE_ITEMS, BatchWriteRequest::new),
                new ApiOperation("CancelTransaction", Access.WRITE_ITEMS, TransactionStatusRequests::prepareCancel),
                new ApiOperation("DescribeTransaction", Access.READ_ITEMS, TransactionStatusRequests::prepareDescribe),
                new ApiOperation("GetItem", Access.READ_ITEMS, GetRequests::prepareGetItem),
                new ApiOperation("TransactGetItems", Access.READ_ITEMS, GetRequests::prepareTransactGet),
                new ApiOperation("BatchGetItem", Access.READ_ITEMS, BatchGetRequest::new),
                new ApiOperation("Query", Access.READ_ITEMS, RangeRequest::prepareQuery),
                new ApiOperation("Scan", Access.READ_ITEMS, RangeRequest::prepareScan),
                new ApiOperation("GetRecords", Access.READ_ITEMS, GetRecordsRequest::new),
                new ApiOperation("GetShardIterator", Access.READ_ITEMS, GetShardIteratorRequest::new),
                new ApiOperation("DescribeStream", Access.READ_TABLES, DescribeStreamRequest::new),
                new ApiOperation("ListStreams", Access.READ_TABLES, ListStreamsRequest::new),
                new ApiOperation("DescribeTable", Access.READ_TABLES, TableRequests::prepareDescribe),
                new ApiOperation("ListTables", Access.READ_TABLES, TableRequests::prepareList),
                new ApiOperation("DescribeTimeToLive", Access.READ_TABLES, TimeToLiveRequests::prepareDescribe),
                new ApiOperation(
                        "DescribeContinuousBackups", Access.READ_TABLES, ContinuousBackupsRequests::prepareDescribe),
                new ApiOperation("ListTagsOfResource", Access.READ_TABLES, TagRequests::prepareList),
                new ApiOperation("TagResource", Access.ADMINISTER, TagRequests::prepareTag),
                new ApiOperation("UntagResource", Access.ADMINISTER, TagRequests::prepareUntag),
                new ApiOperation("CreateTable", Access.ADMINISTER, CreateTableRequest::new),
                new ApiOperation("UpdateTable", Access.ADMINISTER, TableRequests::prepareUpdate),
                new ApiOperation("DeleteTable", Access.ADMINISTER, TableRequests::prepareDelete),
                new ApiOperation("ListDeletedTables", Access.READ_TABLES, DeletedTableRequests::prepareList),
                new ApiOperation("UndeleteTable", Access.ADMINISTER, DeletedTableRequests::prepareUndelete),
                new ApiOperation("PurgeTable", Access.ADMINISTER, DeletedTableRequests::preparePurge),
                new ApiOperation("UpdateTimeToLive", Access.ADMINISTER, TimeToLiveRequests::prepareUpdate),
                new ApiOperation("UpdateStreamRetention", Access.ADMINISTER, UpdateStreamRetentionRequest::new),
                new ApiOperation("PublishTables", Access.ADMINISTER, PublishTablesRequest::new),
                new ApiOperation("ResetDateFloor", Access.ADMINISTER, ResetDateFloorRequest::new),
                new ApiOperation("CreateAccessKey", Access.ADMINISTER, AccessKeyRequests::prepareCreate),
                new ApiOperation("ListAccessKeys", Access.LIST_KEYS, AccessKeyRequests::prepareList),
                new ApiOperation("DeleteAccessKey", Access.ADMINISTER, AccessKeyRequests::prepareDelete));
    }
}
