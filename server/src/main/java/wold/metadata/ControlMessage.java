package wold.metadata;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.routing.Member;
import wold.routing.Move;
import wold.runtime.ResourceMeter.DiskUsage;

/** A message of the control plane. All are idempotent, and their senders repeat them for as long as they matter. */
public sealed interface ControlMessage {
    int MAP_VERSION = 80;
    int MAP = 81;
    int JOIN = 82;
    int JOIN_REFUSAL = 83;
    int HEARTBEAT = 84;
    int FINISHED_MOVES = 85;
    int COLLECTED_HEARTBEATS = 86;
    int REPLACEMENT_TIMERS = 88;
    int HANDOVER = 89;

    int getType();

    void writeTo(ByteWriter writer);

    static ControlMessage readFrom(int type, ByteReader reader) {
        return switch (type) {
            case MAP_VERSION ->
                new MapVersion(reader.readVarlong(), ClusterMapCodec.readList(reader, ByteReader::readLong));
            case MAP -> new EncodedMap(reader.readVarlong(), MapSections.readFrom(reader));
            case JOIN -> new Join(ClusterMapCodec.readMember(reader));
            case JOIN_REFUSAL -> new JoinRefusal(ClusterMapCodec.readString(reader));
            case HEARTBEAT -> Heartbeat.readFrom(reader);
            case COLLECTED_HEARTBEATS -> CollectedHeartbeats.readFrom(reader);
            case REPLACEMENT_TIMERS -> ReplacementTimers.readFrom(reader);
            case HANDOVER -> new Handover(reader.readVarint(), reader.readVarlong());
            case FINISHED_MOVES -> new FinishedMoves(ClusterMapCodec.readList(reader, ClusterMapCodec::readMove));
            default -> throw new DecodingException("unknown control message type=" + type);
        };
    }

    /** The sender's version. A receiver with a newer map sends the sections that differ; one with an older map sends its own version. */
    record MapVersion(long version, List<Long> sectionHashes) implements ControlMessage {
        @Override
        public int getType() {
            return MAP_VERSION;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ClusterMapCodec.writeList(writer.writeVarint(version), sectionHashes, ByteWriter::writeLong);
        }
    }

    record EncodedMap(long version, MapSections sections) implements ControlMessage {
        @Override
        public int getType() {
            return MAP;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            sections.writeTo(writer.writeVarint(version));
        }
    }

    /** The parent of {@code child} has committed its {@code Split}, which the map of {@code mapVersion} lacks. */
    record Handover(int child, long mapVersion) implements ControlMessage {
        @Override
        public int getType() {
            return HANDOVER;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(child).writeVarint(mapVersion);
        }
    }

    /** Asks the receiver to add the sender to the map, or to update its addresses. */
    record Join(Member member) implements ControlMessage {
        @Override
        public int getType() {
            return JOIN;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ClusterMapCodec.writeMember(writer, member);
        }
    }

    record JoinRefusal(String reason) implements ControlMessage {
        @Override
        public int getType() {
            return JOIN_REFUSAL;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ClusterMapCodec.writeString(writer, reason);
        }
    }

    /** The sender is alive. Carries its round trip to each site, in slot order; 0 if it is not known. */
    record Heartbeat(List<Long> roundTripNanosBySite, DiskUsage disk, boolean isDiskNearlyFull)
            implements ControlMessage {
        /** Varints that only a controller of release 0.5.0 uses. These values describe an idle node. */
        private static final List<Integer> UNUSED_LOAD_FIELDS = List.of(0, 0, 0, 0, 0, 0, 0, 0, 0, 100);

        static Heartbeat readFrom(ByteReader reader) {
            List<Long> roundTripNanosBySite = ClusterMapCodec.readList(reader, ByteReader::readVarlong);
            UNUSED_LOAD_FIELDS.forEach(_ -> reader.readVarint());
            return new Heartbeat(
                    roundTripNanosBySite,
                    new DiskUsage(reader.readVarlong(), reader.readVarlong()),
                    reader.readBoolean());
        }

        @Override
        public int getType() {
            return HEARTBEAT;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ClusterMapCodec.writeList(writer, roundTripNanosBySite, ByteWriter::writeVarint);
            UNUSED_LOAD_FIELDS.forEach(writer::writeVarint);
            writer.writeVarint(disk.storedBytes()).writeVarint(disk.freeBytes()).writeBoolean(isDiskNearlyFull);
        }
    }

    /** The heartbeats that the sender has received since its last own one, which may be among them. */
    record CollectedHeartbeats(Map<Integer, Heartbeat> heartbeatByNodeId) implements ControlMessage {
        static CollectedHeartbeats readFrom(ByteReader reader) {
            Map<Integer, Heartbeat> heartbeats = new TreeMap<>();
            for (int remaining = reader.readCount(); remaining > 0; remaining--) {
                heartbeats.put(reader.readVarint(), Heartbeat.readFrom(reader));
            }
            return new CollectedHeartbeats(heartbeats);
        }

        @Override
        public int getType() {
            return COLLECTED_HEARTBEATS;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(heartbeatByNodeId.size());
            heartbeatByNodeId.forEach((nodeId, heartbeat) -> heartbeat.writeTo(writer.writeVarint(nodeId)));
        }
    }

    /** For each silent node, the part of its replacement delay that has elapsed on the sender. */
    record ReplacementTimers(Map<Integer, Long> elapsedNanosByNodeId) implements ControlMessage {
        static ReplacementTimers readFrom(ByteReader reader) {
            Map<Integer, Long> elapsedNanosByNodeId = new TreeMap<>();
            for (int remaining = reader.readCount(); remaining > 0; remaining--) {
                elapsedNanosByNodeId.put(reader.readVarint(), reader.readVarlong());
            }
            return new ReplacementTimers(elapsedNanosByNodeId);
        }

        @Override
        public int getType() {
            return REPLACEMENT_TIMERS;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(elapsedNanosByNodeId.size());
            elapsedNanosByNodeId.forEach(
                    (nodeId, elapsedNanos) -> writer.writeVarint(nodeId).writeVarint(elapsedNanos));
        }
    }

    /** The sender leads these shards, and their committed configurations reflect the moves. */
    record FinishedMoves(List<Move> moves) implements ControlMessage {
        @Override
        public int getType() {
            return FINISHED_MOVES;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ClusterMapCodec.writeList(writer, moves, ClusterMapCodec::writeMove);
        }
    }
}
