package wold.metadata;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.ConflictMode;
import wold.item.IndexDefinition;
import wold.item.Provisioning;
import wold.item.RestorePoint;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableHistory;
import wold.item.TableOptions;
import wold.metadata.rights.Rights;
import wold.routing.LeaderPlacement;
import wold.routing.Member;
import wold.routing.Move;
import wold.routing.NodeEntry;
import wold.routing.Site;
import wold.routing.Topology;

/** The one encoding of the map, for its item, its file and gossip. {@link MapSections} compresses it. */
public final class ClusterMapCodec {
    private static final int UNUSED_WEIGHT = 1000;

    /** Format 1 has no weights, one leader site and no shed shards. Format 2 has no  {@link ExecutedCalls} or {@link TableDeletions}. Format 3 ends with two varints, which are ignored. Format 4 adds the range table and the sites. Format 3 has no {@link DeletedTables}. From 4 on, the format is the active cluster version. */
    private static final int FORMAT_VERSION = 6;

    private static final int REPLICAS_SECTION_INDEX = 3;

    // The flags of a table.
    private static final int PURGING_FLAG = 1;
    private static final int PIPELINED_FLAG = 2;
    private static final int RESTORED_FLAG = 4;
    private static final int HISTORY_FLAG = 8;
    private static final int DELETING_FLAG = 16;
    private static final int UNDELETING_FLAG = 32;
    private static final int OPTIONS_FLAG = 64;
    private static final int CREATING_FLAG = 128;
    private static final int REPLACING_FLAGS = CREATING_FLAG | DELETING_FLAG;

    // The requirements among a table's options. Format 4 has a boolean here, which equals INVOCATION_ID_FLAG.
    private static final int INVOCATION_ID_FLAG = 1;
    private static final int IDEMPOTENCY_FLAG = 2;

    // The flags of an access key before format 4. Format 1 has a boolean here, which equals DATA_RIGHTS_FLAG.
    private static final int DATA_RIGHTS_FLAG = 1;
    private static final int READ_ONLY_FLAG = 2;

    private ClusterMapCodec() {}

    /** The members of a topology, and their encoding. */
    public record MemberList(List<Member> members, byte[] encoded) {
        static final MemberList EMPTY = new MemberList(List.of(), new byte[0]);

        public static MemberList createFrom(Topology topology) {
            List<Member> members =
                    topology.getNodes().stream().map(NodeEntry::member).toList();
            ByteWriter writer = new ByteWriter(4096);
            writeList(writer, members, ClusterMapCodec::writeMember);
            return new MemberList(members, writer.toByteArray());
        }

        /** Compares references, which {@link #decode} preserves. */
        @SuppressWarnings("ReferenceEquality")
        public boolean isUsedBy(Topology topology) {
            return !members.isEmpty() && topology.getNodes().getFirst().member() == members.getFirst();
        }
    }

    public static byte[] encode(ClusterMap map) {
        Topology topology = map.topology();
        return MapSections.compressSections(List.of(
                new ByteWriter(0)
                        .writeByte(map.versions().activeVersion())
                        .writeLong(map.clusterId())
                        .writeVarint(map.version()),
                new ByteWriter(0).writeBytes(MemberList.createFrom(topology).encoded()),
                encodeNodeStates(topology),
                encodeReplicas(topology),
                encodeMovesAndLeaders(topology),
                encodeRangesAndSites(topology),
                encodeCatalog(map),
                encodeDeletedTables(map),
                encodeSection(map.executedCalls()::writeTo),
                encodeSection(map.tableDeletions()::writeTo),
                encodeSection(map.streams()::writeTo),
                encodeSection(map.versions()::writeTo),
                encodeSection(map.settings()::writeTo),
                encodeSection(map.tableEvents()::writeTo),
                encodeSection(map.versions().isVersion6Active() ? map.backups()::writeRecords : _ -> {}),
                encodeSection(map.versions().isVersion6Active() ? map.backups().runner()::writeTo : _ -> {})));
    }

    /** Omits the compressed replicas, which moves enlarge, and the executed calls and table deletions, which have their own bounds. */
    static MapBudget.Size measureMap(ClusterMap map) {
        byte[] encoded = encode(map.withExecutedCalls(ExecutedCalls.NONE)
                .withTableDeletions(TableDeletions.NONE)
                .withTableEvents(TableEvents.NONE)
                .withDeletedTables(DeletedTables.NONE));
        int liveBytes =
                encoded.length - MapSections.splitMap(encoded).sections().get(REPLICAS_SECTION_INDEX).length;
        ByteWriter deleted = encodeDeletedTables(map);
        return new MapBudget.Size(
                liveBytes,
                liveBytes + MapSections.compressSections(List.of(deleted)).length,
                MapSections.decompressSections(encoded).length + deleted.getLength());
    }

    /** Returns whether a release before 0.3.0, which did not fence revoked keys, wrote {@code encoded}. */
    public static boolean hasEarlierFormat(byte[] encoded) {
        return MapSections.decompressSections(encoded)[0] < 3;
    }

    public static ClusterMap decode(byte[] encoded) {
        return decode(encoded, MemberList.EMPTY);
    }

    /** Reuses {@code known} if the map has those members. Decoding thousands would stall a loop at every version. */
    public static ClusterMap decode(byte[] encoded, MemberList known) {
        ByteReader reader = new ByteReader(MapSections.decompressSections(encoded));
        int formatVersion = reader.readByte();
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new DecodingException(
                    "cluster map has format=" + formatVersion + ", expected 1 to " + FORMAT_VERSION);
        }
        long clusterId = reader.readLong();
        long version = reader.readVarlong();
        Topology topology = readTopology(reader, known, formatVersion);
        int nextTableId = reader.readVarint();
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                indexBy(readList(reader, source -> readTable(source, formatVersion)), TableDefinition::name),
                indexBy(
                        readList(
                                reader,
                                formatVersion < 4 ? ClusterMapCodec::readKeyWithFlags : ClusterMapCodec::readAccessKey),
                        AccessKey::id),
                readDeletedTables(reader, formatVersion),
                formatVersion < 3 ? ExecutedCalls.NONE : ExecutedCalls.readFrom(reader, formatVersion),
                formatVersion < 3 ? TableDeletions.UNRECORDED : TableDeletions.readFrom(reader, formatVersion),
                formatVersion < 4 ? Streams.NONE : Streams.readFrom(reader),
                readVersions(reader, formatVersion),
                formatVersion < 4 ? ClusterSettings.NONE : ClusterSettings.readFrom(reader),
                formatVersion < 5 ? TableEvents.NONE : TableEvents.readFrom(reader),
                formatVersion < 6 ? Backups.NONE : Backups.readFrom(reader));
    }

    /** No node of this release connects to one below cluster version 5, so a map of an earlier format activates that version. */
    private static ClusterVersions readVersions(ByteReader reader, int formatVersion) {
        ClusterVersions stored = formatVersion < 4 ? null : ClusterVersions.readFrom(reader);
        return stored == null || stored.activeVersion() < ClusterVersions.MIN_VERSION
                ? ClusterVersions.createInitial(ClusterVersions.MIN_VERSION)
                : stored;
    }

    private static DeletedTables readDeletedTables(ByteReader reader, int formatVersion) {
        if (formatVersion == 3) {
            // An id limit, and the definitions of tables of release 0.1.0 whose rows are discarded.
            reader.readVarint();
            readList(reader, source -> readTable(source, formatVersion));
        }
        return formatVersion < 4
                ? DeletedTables.NONE
                : new DeletedTables(readList(
                        reader,
                        source -> new DeletedTables.Entry(
                                readTable(source, formatVersion), source.readVarlong(), source.readVarint())));
    }

    private static ByteWriter encodeCatalog(ClusterMap map) {
        ByteWriter writer = new ByteWriter(0).writeVarint(map.nextTableId());
        writeList(writer, map.tables().values(), ClusterMapCodec::writeTable);
        writeList(writer, map.accessKeys().values(), ClusterMapCodec::writeAccessKey);
        return writer;
    }

    private static ByteWriter encodeDeletedTables(ClusterMap map) {
        ByteWriter writer = new ByteWriter(0);
        writeList(writer, map.deletedTables().entries(), (target, entry) -> {
            writeTable(target, entry.table());
            target.writeVarint(entry.deletionWallMillis()).writeVarint(entry.remainingMinutes());
        });
        return writer;
    }

    private static ByteWriter encodeSection(Consumer<ByteWriter> writeContent) {
        ByteWriter writer = new ByteWriter(0);
        writeContent.accept(writer);
        return writer;
    }

    private static ByteWriter encodeNodeStates(Topology topology) {
        ByteWriter writer = new ByteWriter(0);
        topology.getNodes()
                .forEach(node -> writer.writeByte(node.state().ordinal()).writeVarint(UNUSED_WEIGHT));
        return writer;
    }

    private static ByteWriter encodeReplicas(Topology topology) {
        ByteWriter writer =
                new ByteWriter(0).writeVarint(topology.getGroupCount() - 1).writeByte(topology.getSlotCount());
        for (int slot = 0; slot < topology.getSlotCount(); slot++) {
            for (int shard = 0; shard < topology.getGroupCount(); shard++) {
                writer.writeVarint(topology.getReplicas(shard)[slot]);
            }
        }
        return writer;
    }

    private static ByteWriter encodeRangesAndSites(Topology topology) {
        ByteWriter writer =
                new ByteWriter(0).writeByte(topology.getLeaderPlacement().firstSitePercent());
        topology.getRanges().writeTo(writer);
        writeList(writer, topology.getSiteEntries(), ClusterMapCodec::writeSite);
        return writer;
    }

    private static ByteWriter encodeMovesAndLeaders(Topology topology) {
        ByteWriter writer = new ByteWriter(0);
        writeList(writer, topology.getMoves(), ClusterMapCodec::writeMove);
        LeaderPlacement leaders = topology.getLeaderPlacement();
        writeList(writer, leaders.sites(), ClusterMapCodec::writeString);
        writer.writeByte(leaders.siteCount()).writeBytes(new byte[0]);

        return writer;
    }

    private static Topology readTopology(ByteReader reader, MemberList known, int formatVersion) {
        byte[] encodedMembers = reader.readBytes();
        List<Member> members = Arrays.equals(encodedMembers, known.encoded())
                ? known.members()
                : readList(new ByteReader(encodedMembers), ClusterMapCodec::readMember);
        NodeEntry.State[] states = NodeEntry.State.values();
        List<NodeEntry> nodes = new ArrayList<>(members.size());
        for (Member member : members) {
            nodes.add(new NodeEntry(member, reader.readEnum(states)));
            if (formatVersion > 1) {
                reader.readVarint();
            }
        }
        int[][] replicasByShard = new int[reader.readCount() + 1][reader.readByte()];
        for (int slot = 0; slot < replicasByShard[0].length; slot++) {
            for (int[] replicas : replicasByShard) {
                replicas[slot] = reader.readVarint();
            }
        }
        List<Move> moves = readList(reader, ClusterMapCodec::readMove);
        List<String> leaderSites = readList(reader, ClusterMapCodec::readString);
        var leaders = new LeaderPlacement(leaderSites, formatVersion == 1 ? 1 : reader.readByte());
        if (formatVersion > 1) {
            reader.readBytes();
        }
        if (formatVersion < 4) {
            return new Topology(
                    ShardRanges.createEqual(replicasByShard.length - 1),
                    Topology.createDefaultSites(leaderSites),
                    nodes,
                    replicasByShard,
                    moves,
                    leaders);
        }
        leaders = new LeaderPlacement(leaderSites, leaders.siteCount(), reader.readByte());
        return new Topology(
                ShardRanges.readFrom(reader, formatVersion),
                readList(reader, ClusterMapCodec::readSite),
                nodes,
                replicasByShard,
                moves,
                leaders);
    }

    private static void writeSite(ByteWriter writer, Site site) {
        writeString(writer, site.name());
        writer.writeVarint(site.leaderPriority()).writeVarint(site.capacity());
    }

    private static Site readSite(ByteReader reader) {
        return new Site(readString(reader), reader.readVarint(), reader.readVarint());
    }

    static void writeMember(ByteWriter writer, Member member) {
        writer.writeVarint(member.id());
        for (String text : List.of(member.name(), member.site(), member.peerAddress(), member.endpoint())) {
            writeString(writer, text);
        }
        writer.writeBoolean(member.gatewayOnly());
    }

    static Member readMember(ByteReader reader) {
        return new Member(
                reader.readVarint(),
                readString(reader),
                readString(reader),
                readString(reader),
                readString(reader),
                reader.readBoolean());
    }

    static void writeMove(ByteWriter writer, Move move) {
        writer.writeVarint(move.shard()).writeByte(move.slot());
        writer.writeVarint(move.sourceId()).writeVarint(move.mapVersion());
    }

    static Move readMove(ByteReader reader) {
        return new Move(reader.readVarint(), reader.readByte(), reader.readVarint(), reader.readVarlong());
    }

    static void writeTable(ByteWriter writer, TableDefinition table) {
        writeString(writer.writeVarint(table.id()), table.name());
        writeKeyAttribute(writer, table.partitionKey());
        writer.writeBoolean(table.sortKey() != null);
        if (table.sortKey() != null) {
            writeKeyAttribute(writer, table.sortKey());
        }
        writeList(writer, table.indexes(), (target, index) -> index.writeTo(target));
        writer.writeVarint(table.creationMillis()).writeBoolean(table.deletionProtected());
        writer.writeBoolean(table.timeToLiveAttribute() != null);
        if (table.timeToLiveAttribute() != null) {
            writeString(writer, table.timeToLiveAttribute());
        }
        TableHistory history = table.history();
        boolean hasOptions = !table.options().equals(TableOptions.DEFAULT);
        writer.writeByte(HISTORY_FLAG
                | (hasOptions ? OPTIONS_FLAG : 0)
                | switch (table.state()) {
                    case ACTIVE -> 0;
                    case DELETING -> DELETING_FLAG;
                    case PURGING -> PURGING_FLAG;
                    case UNDELETING -> UNDELETING_FLAG;
                    case CREATING -> CREATING_FLAG;
                    case REPLACING -> REPLACING_FLAGS;
                }
                | (history.restored() ? RESTORED_FLAG : 0)
                | (table.conflictMode() == ConflictMode.PIPELINED ? PIPELINED_FLAG : 0));
        writer.writeVarint(history.activationMillis())
                .writeVarint(history.activationSignedSeconds())
                .writeVarint(history.settingsVersion())
                .writeVarint(history.legacyTableId());
        history.restorePoint().writeTo(writer);
        writer.writeVarint(history.undeletionCount());
        if (hasOptions) {
            writeOptions(writer, table.options());
        }
    }

    static void writeTags(ByteWriter writer, Map<String, String> tags) {
        writeList(writer, tags.entrySet(), (target, tag) -> {
            writeString(target, tag.getKey());
            writeString(target, tag.getValue());
        });
    }

    private static void writeOptions(ByteWriter writer, TableOptions options) {
        writeTags(writer, options.tags());
        writer.writeByte((options.requiresInvocationId() ? INVOCATION_ID_FLAG : 0)
                        | (options.requiresIdempotency() ? IDEMPOTENCY_FLAG : 0))
                .writeBoolean(options.logsAccess());
        options.provisioning().writeTo(writer);
    }

    static Map<String, String> readTags(ByteReader reader) {
        Map<String, String> tags = new TreeMap<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            tags.put(readString(reader), readString(reader));
        }
        return tags;
    }

    private static TableOptions readOptions(ByteReader reader) {
        Map<String, String> tags = readTags(reader);
        int flags = reader.readByte();
        return new TableOptions(
                tags,
                (flags & INVOCATION_ID_FLAG) != 0,
                (flags & IDEMPOTENCY_FLAG) != 0,
                reader.readBoolean(),
                Provisioning.readFrom(reader));
    }

    static TableDefinition readTable(ByteReader reader) {
        return readTable(reader, FORMAT_VERSION);
    }

    private static TableDefinition readTable(ByteReader reader, int formatVersion) {
        int id = reader.readVarint();
        String name = readString(reader);
        KeyAttribute partitionKey = readKeyAttribute(reader);
        KeyAttribute sortKey = reader.readBoolean() ? readKeyAttribute(reader) : null;
        List<IndexDefinition> indexes = formatVersion < 4 ? List.of() : readList(reader, IndexDefinition::readFrom);
        long creationMillis = reader.readVarlong();
        boolean deletionProtected = reader.readBoolean();
        String timeToLiveAttribute = reader.readBoolean() ? readString(reader) : null;
        int flags = reader.readByte();
        return new TableDefinition(
                id,
                name,
                partitionKey,
                sortKey,
                indexes,
                creationMillis,
                deletionProtected,
                timeToLiveAttribute,
                switch (flags & (DELETING_FLAG | PURGING_FLAG | UNDELETING_FLAG | CREATING_FLAG)) {
                    case CREATING_FLAG -> TableDefinition.State.CREATING;
                    case REPLACING_FLAGS -> TableDefinition.State.REPLACING;
                    case DELETING_FLAG -> TableDefinition.State.DELETING;
                    case PURGING_FLAG -> TableDefinition.State.PURGING;
                    case UNDELETING_FLAG -> TableDefinition.State.UNDELETING;
                    default -> TableDefinition.State.ACTIVE;
                },
                (flags & PIPELINED_FLAG) != 0 ? ConflictMode.PIPELINED : ConflictMode.EXCLUSIVE,
                readHistory(reader, flags, id, formatVersion),
                (flags & OPTIONS_FLAG) == 0 ? TableOptions.DEFAULT : readOptions(reader));
    }

    private static TableHistory readHistory(ByteReader reader, int flags, int tableId, int formatVersion) {
        int defaultLegacyTableId = formatVersion < 4 ? tableId : 0;
        if ((flags & HISTORY_FLAG) == 0) {
            return TableHistory.EMPTY.withLegacyTableId(defaultLegacyTableId);
        }
        long activationMillis = reader.readVarlong();
        long signedSeconds = reader.readVarlong();
        int settingsVersion = reader.readVarint();
        int legacyTableId = reader.readVarint();
        return new TableHistory(
                activationMillis,
                signedSeconds,
                settingsVersion,
                (flags & RESTORED_FLAG) != 0,
                RestorePoint.readFrom(reader),
                legacyTableId == 0 ? defaultLegacyTableId : legacyTableId,
                formatVersion < 4 ? 0 : reader.readVarint());
    }

    private static void writeKeyAttribute(ByteWriter writer, KeyAttribute attribute) {
        writeString(writer, attribute.name());
        writer.writeByte(attribute.type().ordinal());
    }

    private static KeyAttribute readKeyAttribute(ByteReader reader) {
        return new KeyAttribute(readString(reader), reader.readEnum(TableDefinition.KeyType.values()));
    }

    static void writeAccessKey(ByteWriter writer, AccessKey key) {
        writeString(writer, key.id());
        writeString(writer, key.secret());
        writer.writeVarint(key.rights().mask());
        writeList(writer, key.rights().listSortedTableNames(), ClusterMapCodec::writeString);
        writeString(writer, key.name());
        writer.writeVarint(key.creationMillis()).writeVarint(key.expiryMillis()).writeVarint(key.lastUseMillis());
    }

    static AccessKey readAccessKey(ByteReader reader) {
        return new AccessKey(
                readString(reader),
                readString(reader),
                new Rights(reader.readVarint(), Set.copyOf(readList(reader, ClusterMapCodec::readString))),
                readString(reader),
                reader.readVarlong(),
                reader.readVarlong(),
                reader.readVarlong());
    }

    private static AccessKey readKeyWithFlags(ByteReader reader) {
        String id = readString(reader);
        String secret = readString(reader);
        int flags = reader.readByte();
        return new AccessKey(
                id,
                secret,
                Rights.createFromFlags(
                        (flags & DATA_RIGHTS_FLAG) != 0, reader.readBoolean(), (flags & READ_ONLY_FLAG) != 0));
    }

    static void writeString(ByteWriter writer, String text) {
        writer.writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    static String readString(ByteReader reader) {
        return new String(reader.readBytes(), StandardCharsets.UTF_8);
    }

    static <T> void writeList(ByteWriter writer, Collection<T> elements, BiConsumer<ByteWriter, T> writeElement) {
        writer.writeVarint(elements.size());
        elements.forEach(element -> writeElement.accept(writer, element));
    }

    static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> readElement) {
        List<T> elements = new ArrayList<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            elements.add(readElement.apply(reader));
        }
        return elements;
    }

    private static <T> SortedMap<String, T> indexBy(List<T> elements, Function<T, String> getKey) {
        SortedMap<String, T> index = new TreeMap<>();
        elements.forEach(element -> index.put(getKey.apply(element), element));
        return Collections.unmodifiableSortedMap(index);
    }
}
