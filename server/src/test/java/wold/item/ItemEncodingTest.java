package wold.item;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ItemEncodingTest {
    private static final Arbitrary<String> NAMES = Arbitraries.strings()
            .withChars('a', 'b', 'é', '\uFF5E')
            .ofMinLength(1)
            .ofMaxLength(20);

    @Provide
    Arbitrary<Map<String, Object>> createItems() {
        return Arbitraries.maps(NAMES, createValues(2)).ofMaxSize(24);
    }

    private static Arbitrary<Object> createValues(int remainingLevels) {
        Arbitrary<BigDecimal> numbers = Arbitraries.longs().map(BigDecimal::valueOf);
        List<Arbitrary<?>> options = new ArrayList<>(List.of(
                NAMES,
                numbers,
                Arbitraries.of(true, false),
                NAMES.set().ofMinSize(1).ofMaxSize(24),
                numbers.set().ofMinSize(1).ofMaxSize(24)));
        if (remainingLevels > 0) {
            options.add(createValues(remainingLevels - 1).list().ofMaxSize(4));
            options.add(
                    Arbitraries.maps(NAMES, createValues(remainingLevels - 1)).ofMaxSize(4));
        }
        return Arbitraries.of(options).flatMap(Arbitrary::asGeneric);
    }

    @Property(seed = "1", tries = 300)
    void roundTripsWhateverTheMemberOrder(@ForAll("createItems") Map<String, Object> attributes, @ForAll long seed) {
        byte[] item = Items.encode(attributes);
        assertThat(Items.decode(item)).isEqualTo(attributes);
        assertThat(Items.encode(shuffleMap(attributes, new Random(seed)))).isEqualTo(item);
        assertThat(item.length).isLessThanOrEqualTo(1 + Items.getSize(item) * Items.MAX_SIZE_RATIO);
        assertThat(Items.getSize(item)).isLessThanOrEqualTo(item.length * Items.MAX_SIZE_RATIO);
    }

    @Test
    void keepsTheStoredFormat() {
        byte[] item = new ItemWriter()
                .beginContainer(ValueType.M)
                .writeName("z")
                .writeNull()
                .writeName("n")
                .writeNumber("-12.5")
                .writeName("b")
                .beginContainer(ValueType.BS)
                .writeBinary(new byte[] {-1}, 0, 1)
                .writeBinary(new byte[] {1}, 0, 1)
                .endContainer()
                .endContainer()
                .toByteArray();
        assertThat(HexFormat.of().formatHex(item)).isEqualTo("9f02" + "016274210121ff" + "016e143e593366" + "017a40");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 14, 15, 138, 142, 143, 16_398, 16_399, 2_097_166, 2_097_167})
    void roundTripsAtHeaderBoundaries(int length) {
        String text = "x".repeat(length);
        Map<String, Object> attributes = Map.of("a", List.of(text), "b", text);
        assertThat(Items.decode(Items.encode(attributes))).isEqualTo(attributes);
    }

    @Test
    void decodesStringsWithCharactersOfEveryLength() {
        for (String text : List.of("", "ascii", "aé€\uD83D\uDE00")) {
            assertThat(Value.ofString(text).getString()).isEqualTo(text);
        }
    }

    @Test
    void rejectsInvalidContent() {
        assertThatThrownBy(() -> Value.ofString("a\uD83D")).hasMessageContaining("unpaired surrogate");
        assertThatThrownBy(() -> Items.encode(Map.of("", 1))).hasMessageContaining("Empty attribute name");
        assertThatThrownBy(() -> Items.encode(Map.of("a".repeat(65_536), 1))).hasMessageContaining("too large");
        assertThatThrownBy(() -> Items.encode(Map.of("a", Set.of()))).hasMessageContaining("may not be empty");
        assertThatThrownBy(() -> Items.encode(Map.of("a", Set.of(1000, new BigDecimal("1e3")))))
                .hasMessageContaining("contains duplicates");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100})
    void rejectsDuplicateMemberNames(int distinctCount) {
        ItemWriter writer = new ItemWriter().beginContainer(ValueType.M);
        for (int index = 0; index <= distinctCount; index++) {
            writer.writeName("a" + index % distinctCount).writeNumber(index);
        }
        assertThatThrownBy(writer::endContainer).hasMessageContaining("Duplicate member name: a0");
    }

    @Test
    void acceptsThirtyTwoLevelsAndNoMore() {
        Object value = Set.of("leaf");
        for (int level = 1; level < 32; level++) {
            value = List.of(value);
        }
        Map<String, Object> deepest = Map.of("a", value);
        assertThat(Items.decode(Items.encode(deepest))).isEqualTo(deepest);
        assertThatThrownBy(() -> Items.encode(Map.of("b", deepest))).hasMessageContaining("Nesting Levels");
    }

    @Test
    void computesSizeByTheRulesOfDynamoDb() {
        assertThat(Items.getSize(Items.encode(Map.of("ab", "é", "n", 12345, "t", true))))
                .isEqualTo((2 + 2) + (1 + 4) + (1 + 1));
        assertThat(Items.getSize(Items.encode(Map.of("l", List.of("x", Map.of("k", Set.of("u", "vw")))))))
                .isEqualTo(1 + (3 + 2) + 1 + (3 + 1) + 1 + 3);
        assertThat(Items.exceedsSizeLimit(Items.encode(Map.of("a", new byte[409_599]))))
                .isFalse();
        assertThat(Items.exceedsSizeLimit(Items.encode(Map.of("a", new byte[409_600]))))
                .isTrue();
        assertThat(Items.exceedsSizeLimit(Items.encode(Map.of("a", Collections.nCopies(102_400, List.of())))))
                .isTrue();
    }

    private static Map<String, Object> shuffleMap(Map<?, ?> map, Random random) {
        List<Map.Entry<?, ?>> entries = new ArrayList<>(map.entrySet());
        Collections.shuffle(entries, random);
        Map<String, Object> shuffled = new LinkedHashMap<>();
        entries.forEach(entry -> shuffled.put((String) entry.getKey(), shuffleValue(entry.getValue(), random)));
        return shuffled;
    }

    private static Object shuffleValue(Object value, Random random) {
        if (value instanceof Set<?> set) {
            List<Object> elements = new ArrayList<>(set);
            Collections.shuffle(elements, random);
            return new LinkedHashSet<>(elements);
        }
        return value instanceof Map<?, ?> map ? shuffleMap(map, random) : value;
    }
}
