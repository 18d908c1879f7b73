package wold.tools.bench.report;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import wold.tools.bench.audit.Audit;

/** One generator's part of a run, or the sum of several parts. */
public record RunResult(Measurements measurements, Audit audit, ResourceUsage usage) {
    /** Generators compare this before they start, since they exchange results in this encoding. */
    public static final int FORMAT_VERSION = 3;

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .addModule(new SimpleModule()
                    .addSerializer(Histogram.class, new HistogramSerializer())
                    .addDeserializer(Histogram.class, new HistogramDeserializer()))
            .build();

    public static RunResult decode(String text) {
        var compressed = new ByteArrayInputStream(Base64.getDecoder().decode(text));
        return MAPPER.readValue(new InflaterInputStream(compressed), RunResult.class);
    }

    /** Returns compressed JSON in Base64. */
    public String encode() {
        var compressed = new ByteArrayOutputStream();
        MAPPER.writeValue(new DeflaterOutputStream(compressed), this);
        return Base64.getEncoder().encodeToString(compressed.toByteArray());
    }

    /** Returns the sum, which shares and changes this result's measurements and audit. */
    public RunResult merge(RunResult other) {
        measurements.merge(other.measurements);
        audit.merge(other.audit);
        return new RunResult(measurements, audit, usage.add(other.usage));
    }

    private static final class HistogramSerializer extends ValueSerializer<Histogram> {
        @Override
        public void serialize(Histogram histogram, JsonGenerator generator, SerializationContext context) {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoByteBuffer(buffer);
            generator.writeBinary(Arrays.copyOf(buffer.array(), length));
        }
    }

    private static final class HistogramDeserializer extends ValueDeserializer<Histogram> {
        @Override
        public Histogram deserialize(JsonParser parser, DeserializationContext context) {
            return PackedHistogram.decodeFromByteBuffer(ByteBuffer.wrap(parser.getBinaryValue()), 0);
        }
    }
}
