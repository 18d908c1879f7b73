package wold.item;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalsTest {
    @Provide
    Arbitrary<BigDecimal> createDecimals() {
        Arbitrary<BigInteger> unscaled = Arbitraries.of(1, 3, 9, 17, 18, 19, 37, 38)
                .map(digitCount -> BigInteger.TEN.pow(digitCount).subtract(BigInteger.ONE))
                .flatMap(limit -> Arbitraries.bigIntegers().between(limit.negate(), limit));
        Arbitrary<Integer> scales = Arbitraries.oneOf(
                Arbitraries.integers().between(-4, 4),
                Arbitraries.integers().between(-125, -118),
                Arbitraries.integers().between(124, 140),
                Arbitraries.integers().between(-125, 140));
        return Combinators.combine(unscaled, scales)
                .as((digits, scale) -> new BigDecimal(digits, scale))
                .filter(DecimalsTest::isRepresentable);
    }

    @Property(seed = "1", tries = 3000)
    void encodesEverySpellingAlikeAndPrintsPlainDecimal(@ForAll("createDecimals") BigDecimal number) {
        Value value = parseNumber(number.toString());
        assertThat(value.getNumberText()).isEqualTo(number.stripTrailingZeros().toPlainString());
        assertThat(parseNumber(number.toPlainString())).isEqualTo(value);
        assertThat(parseNumber(number.setScale(number.scale() + 3).toEngineeringString()))
                .isEqualTo(value);
    }

    @Property(seed = "2", tries = 5000)
    void ordersPayloadsNumerically(
            @ForAll("createDecimals") BigDecimal left, @ForAll("createDecimals") BigDecimal right) {
        int order = parseNumber(left.toString()).comparePayload(parseNumber(right.toString()));
        assertThat(Integer.signum(order)).isEqualTo(left.compareTo(right));
    }

    @Property(seed = "3", tries = 10_000)
    void addsExactlyOrFails(
            @ForAll("createDecimals") BigDecimal left,
            @ForAll("createDecimals") BigDecimal right,
            @ForAll boolean subtract) {
        BigDecimal expected = subtract ? left.subtract(right) : left.add(right);
        if (isRepresentable(expected)) {
            assertThat(addNumbers(left.toString(), right.toString(), subtract))
                    .isEqualTo(parseNumber(expected.toString()));
        } else {
            assertThatThrownBy(() -> addNumbers(left.toString(), right.toString(), subtract))
                    .isInstanceOf(ValidationException.class);
        }
    }

    @Property(seed = "4")
    void encodesLongLikeItsText(@ForAll long number) {
        assertThat(Value.ofNumber(number)).isEqualTo(parseNumber(Long.toString(number)));
        assertThat(Value.ofNumber(number).getLong()).isEqualTo(number);
    }

    @ParameterizedTest
    @CsvSource({
        "007,7",
        "+1.10,1.1",
        ".5,0.5",
        "5.,5",
        "-0,0",
        "0e999999999999999999999,0",
        "1E+3,1000",
        "-12e-3,-0.012"
    })
    void normalizesText(String text, String expected) {
        assertThat(parseNumber(text).getNumberText()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "-",
                ".",
                "+.",
                " 1",
                "1 ",
                "NaN",
                "Infinity",
                "1e",
                "1e+",
                "e1",
                "1.2.3",
                "1e1.5",
                "0x1",
                "1:",
                "1/1",
                "1é"
            })
    void rejectsMalformedText(String text) {
        assertThatThrownBy(() -> parseNumber(text)).hasMessageContaining("cannot be converted to a numeric value");
    }

    @ParameterizedTest
    @CsvSource({
        "1e126,overflow",
        "-1e18446744073709551616,overflow",
        "9e-131,underflow",
        "100000000000000000000000000000000000001,38 significant digits",
        "1.00000000000000000000000000000000000001,38 significant digits"
    })
    void rejectsNumbersOutsideTheRange(String text, String message) {
        assertThatThrownBy(() -> parseNumber(text)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource({"9e125,1e125,overflow", "1.1e-130,-1e-130,underflow", "1e38,1,38 significant digits"})
    void rejectsSumsOutsideTheRange(String left, String right, String message) {
        assertThatThrownBy(() -> addNumbers(left, right, false)).hasMessageContaining(message);
    }

    private static boolean isRepresentable(BigDecimal number) {
        BigDecimal stripped = number.stripTrailingZeros();
        int exponent = stripped.precision() - stripped.scale() - 1;
        return stripped.precision() <= 38 && exponent >= -130 && exponent <= 125;
    }

    private static Value parseNumber(String text) {
        return Value.wrap(new ItemWriter().writeNumber(text).toByteArray());
    }

    private static Value addNumbers(String left, String right, boolean subtract) {
        return Value.wrap(new ItemWriter()
                .writeSum(parseNumber(left), parseNumber(right), subtract)
                .toByteArray());
    }
}
