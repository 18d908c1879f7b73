package wold.client.stream;

import java.util.List;

/**
 * A transaction or a plain write.
 *
 * @param recordCount the number of its records in the streams of all tables
 * @param records all those of the reader's tables
 */
public record StreamTransaction(StreamPosition position, int recordCount, List<StreamRecord> records) {}
