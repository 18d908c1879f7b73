package wold.transaction.packing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.Items;
import wold.item.RandomItems;
import wold.transaction.protocol.Capture;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;

class EntryPackerTest {
    private final EntryPacker packer = new EntryPacker();

    /** All that a replica has to unpack a vote. */
    private final TreeMap<Long, byte[]> pendingChangesByIndex = new TreeMap<>();

    private final Map<CommandCodec.Type, Integer> countByType = new EnumMap<>(CommandCodec.Type.class);
    private long lastIndex = 1000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void restoresEveryEntryFromThePendingVotesAlone(long seed) {
        var random = new SplittableRandom(seed);
        var items = new RandomItems(random);
        for (int step = 0; step < 3000; step++) {
            List<ItemChange> changes = new ArrayList<>();
            for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
                changes.add(createChange(random, items));
            }
            appendCommand(
                    createVote(changes, random.nextLong(1L << 55), random.nextBoolean() ? List.of() : List.of(2, 3)));
            while (pendingChangesByIndex.size() > random.nextInt(5, 200)) {
                long voteIndex =
                        List.copyOf(pendingChangesByIndex.keySet()).get(random.nextInt(pendingChangesByIndex.size()));
                Resolution resolution = random.nextBoolean() ? Resolution.INSTALLED : Resolution.RELEASED;
                appendCommand(
                        new Command.Resolve(voteIndex, resolution, random.nextBoolean(), step, random.nextInt(2)));
            }
            appendCommand(new Command.Decision(
                    step / 3,
                    step,
                    new byte[random.nextInt(2)],
                    new byte[] {1, 2},
                    random.nextInt(2),
                    step,
                    random.nextInt(2)));
        }
        assertThat(countByType)
                .hasSize(6)
                .allSatisfy((_, count) -> assertThat(count).isGreaterThan(100));
    }

    @Test
    void omitsNamesKeyAttributesAndSharedPrefixes() {
        int plainBytes = appendCommand(createAccountVote("customer-000017", 1_000_123));
        int packedBytes = appendCommand(createAccountVote("customer-000029", 1_000_145));
        appendCommand(new Command.Resolve(pendingChangesByIndex.firstKey(), Resolution.INSTALLED, false, 0, 0));

        assertThat(plainBytes).isEqualTo(97);
        assertThat(packedBytes).isEqualTo(20);
        assertThat(appendCommand(createAccountVote("customer-000031", 1_000_167)))
                .isEqualTo(plainBytes);
    }

    private static Command createAccountVote(String partitionKey, long balance) {
        byte[] item = Items.encode(Map.of("pk", partitionKey, "balance", balance, "tier", "standard"));
        return createVote(
                List.of(new ItemChange(RandomItems.createSchema(2).encodeKeyOfItem(item), true, item)), 7, List.of());
    }

    private static Command createVote(List<ItemChange> changes, long timestamp, List<Integer> writeUnits) {
        return new Command.Vote(
                new Position(3, 4, 5),
                List.of(),
                timestamp,
                0,
                writeUnits,
                ItemChange.encodeAll(changes, new ByteWriter(0)));
    }

    private static ItemChange createChange(SplittableRandom random, RandomItems items) {
        int tableId = random.nextInt(2, 4);
        byte[] item = Items.encode(items.createItem(items.createKey(tableId)));
        byte[] key = RandomItems.createSchema(tableId).encodeKeyOfItem(item);
        return switch (random.nextInt(20)) {
            case 0 -> new ItemChange(key, false, null);
            case 1 -> new ItemChange(key, true, null);
            case 2 -> new ItemChange(key, true, item, 2, new Capture(5, false, false, true, item));
            case 3 -> new ItemChange(new byte[] {0x60, 0, 0, 9, 1, 2, 3, 4, -1, -1}, true, new byte[] {-1});
            default -> new ItemChange(key, true, item);
        };
    }

    /** Asserts that a replica restores {@code command}, and returns the size of its entry. */
    private int appendCommand(Command command) {
        var entry = new ByteWriter(0);
        CommandCodec.writeCommand(entry, command);
        byte[] expected = entry.toByteArray();
        packer.writeCommand(++lastIndex, command, true, entry.truncate(0));
        if (command instanceof Command.Vote) {
            packer.packYesVote(lastIndex, entry);
        }

        var body = new ByteReader(entry.toByteArray());
        CommandCodec.Type type = CommandCodec.readType(body);
        var restored = new ByteWriter(0);
        switch (type) {
            case PACKED_VOTE ->
                EntryUnpacker.unpackVote(
                        lastIndex, body, index -> new ByteReader(pendingChangesByIndex.get(index)), restored);
            case PACKED_RESOLVE -> CommandCodec.writeCommand(restored, EntryUnpacker.readResolve(lastIndex, body));
            case PACKED_DECISION -> CommandCodec.writeCommand(restored, EntryUnpacker.readDecision(lastIndex, body));
            default -> restored = entry;
        }
        assertThat(restored.toByteArray()).isEqualTo(expected);
        countByType.merge(type, 1, Integer::sum);
        if (command instanceof Command.Vote vote) {
            pendingChangesByIndex.put(lastIndex, vote.changes());
        } else if (command instanceof Command.Resolve resolve) {
            pendingChangesByIndex.remove(resolve.voteIndex());
        }
        return entry.getLength();
    }
}
