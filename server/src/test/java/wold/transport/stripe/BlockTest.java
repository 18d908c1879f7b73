package wold.transport.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import wold.codec.DecodingException;

class BlockTest {
    private final List<byte[]> contents = new ArrayList<>();
    private final StripeReceiver receiver = new StripeReceiver(contents::add);

    @Test
    void restoresContentFromAnyDataCountPieces() {
        var random = new Random(1);
        for (int sequence = 0; sequence < 5_000; sequence++) {
            byte[] content = new byte[random.nextInt(1, 300)];
            random.nextBytes(content);
            int dataCount = 1 + random.nextInt(ErasureCode.MAX_DATA_PIECES);
            List<byte[]> pieces = Arrays.asList(Block.encodePieces(
                    sequence, content, dataCount, random.nextInt(ErasureCode.MAX_PARITY_PIECES + 1)));
            Collections.shuffle(pieces, random);
            for (int index = 0; index < pieces.size(); index++) {
                receiver.receivePiece(pieces.get(index));
                receiver.receivePiece(pieces.get(index));
                assertThat(contents).hasSize(index + 1 < dataCount ? 0 : 1);
            }
            assertThat(contents.removeFirst()).isEqualTo(content);
        }
    }

    @Test
    void refusesMalformedPieces() {
        byte[] piece = new PieceHeader(0, 10, 2, 0).allocatePiece();
        receiver.receivePiece(piece);
        for (byte[] malformed : List.of(
                new byte[3],
                new byte[PieceHeader.BYTES],
                Arrays.copyOf(piece, piece.length - 1),
                new PieceHeader(0, 12, 2, 1).allocatePiece(),
                new PieceHeader(0, 10, 2, 99).allocatePiece())) {
            assertThatThrownBy(() -> receiver.receivePiece(malformed)).isInstanceOf(DecodingException.class);
        }
    }

    @Test
    void limitsTheFramesBehindAMissingBlock() {
        receiver.receivePiece(new PieceHeader(1, 0, 1, 0).allocatePiece());
        receiver.receiveDirectFrame(128 << 20, () -> {});
        assertThatThrownBy(() -> receiver.receiveDirectFrame(1, () -> {})).hasMessageContaining("wait for sequence=0");
    }
}
