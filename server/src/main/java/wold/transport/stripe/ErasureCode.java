package wold.transport.stripe;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A Reed-Solomon code over GF(256) with a Cauchy matrix: any {@code n} parity pieces restore any {@code n} data pieces. */
final class ErasureCode {
    static final int MAX_DATA_PIECES = 16;
    static final int MAX_PARITY_PIECES = 6;

    private static final int FIELD_SIZE = 256;
    private static final int FIELD_POLYNOMIAL = 0x11D;
    private static final int LOW_BITS = 0x01010101;
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final byte[][] PRODUCTS = new byte[FIELD_SIZE][FIELD_SIZE];
    private static final int[] INVERSES = new int[FIELD_SIZE];

    static {
        for (int left = 1; left < FIELD_SIZE; left++) {
            for (int right = 1; right < FIELD_SIZE; right++) {
                int doubled = multiplyElements(left, right >> 1) << 1;
                int product = (doubled < FIELD_SIZE ? doubled : doubled ^ FIELD_POLYNOMIAL) ^ ((right & 1) * left);
                PRODUCTS[left][right] = (byte) product;
                if (product == 1) {
                    INVERSES[left] = right;
                }
            }
        }
    }

    private ErasureCode() {}

    /** Adds the term of a data piece to {@code parity}, or removes it again. Both arrays have a header of {@code offset} bytes. */
    static void addToParity(byte[] parity, int parityIndex, byte[] data, int dataIndex, int offset) {
        addMultiple(parity, data, getCoefficient(parityIndex, dataIndex), offset);
    }

    /**
     * Replaces {@code parities[i]} by the data piece {@code missingIndexes[i]}. The terms of all other data pieces must
     * have been removed.
     */
    static void solveParities(byte[][] parities, int[] parityIndexes, int[] missingIndexes, int offset) {
        int count = missingIndexes.length;
        byte[][] matrix = new byte[count][count];
        for (int row = 0; row < count; row++) {
            for (int column = 0; column < count; column++) {
                matrix[row][column] = (byte) getCoefficient(parityIndexes[row], missingIndexes[column]);
            }
        }
        // Every square submatrix of a Cauchy matrix is invertible, so no pivot is 0.
        for (int pivot = 0; pivot < count; pivot++) {
            // Adding (inverse - 1) times a row to itself multiplies it by the inverse.
            int scale = INVERSES[matrix[pivot][pivot] & 0xFF] ^ 1;
            addMultiple(matrix[pivot], matrix[pivot].clone(), scale, 0);
            addMultiple(parities[pivot], parities[pivot].clone(), scale, offset);
            for (int row = 0; row < count; row++) {
                if (row != pivot) {
                    int factor = matrix[row][pivot] & 0xFF;
                    addMultiple(matrix[row], matrix[pivot], factor, 0);
                    addMultiple(parities[row], parities[pivot], factor, offset);
                }
            }
        }
    }

    /** The columns are scaled so that the first parity piece is an exclusive or. */
    private static int getCoefficient(int parityIndex, int dataIndex) {
        int element = MAX_PARITY_PIECES + dataIndex;
        return multiplyElements(element, INVERSES[element ^ parityIndex]);
    }

    private static int multiplyElements(int left, int right) {
        return PRODUCTS[left][right] & 0xFF;
    }

    /** {@code target} and {@code source} must be different arrays. */
    private static void addMultiple(byte[] target, byte[] source, int factor, int offset) {
        if (factor == 1) {
            for (int index = offset; index < source.length; index++) {
                target[index] ^= source[index];
            }
            return;
        }
        byte[] products = PRODUCTS[factor];
        int wordEnd = source.length - (source.length - offset) % Integer.BYTES;
        // A product is the sum of the products of the byte's bits.
        for (int bit = 0; bit < Byte.SIZE; bit += 2) {
            addBitPairProducts(target, source, offset, wordEnd, bit, products);
        }
        for (int index = wordEnd; index < source.length; index++) {
            target[index] ^= products[source[index] & 0xFF];
        }
    }

    /** The compiler vectorizes this loop, but neither a longer one nor table lookups. */
    private static void addBitPairProducts(byte[] target, byte[] source, int start, int end, int bit, byte[] products) {
        int lowProduct = products[1 << bit] & 0xFF;
        int highProduct = products[2 << bit] & 0xFF;
        for (int index = start; index < end; index += Integer.BYTES) {
            int bits = (int) INT_VIEW.get(source, index) >>> bit;
            int sum = ((bits & LOW_BITS) * lowProduct) ^ (((bits >>> 1) & LOW_BITS) * highProduct);
            INT_VIEW.set(target, index, (int) INT_VIEW.get(target, index) ^ sum);
        }
    }
}
