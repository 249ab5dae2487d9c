package io.freshet.staging.split;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.consensus.Replica;
import io.freshet.staging.wire.Fill;
import io.freshet.staging.wire.MovedKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChildWorkTest {
  @Test
  void aLastFillWithLargeLettersGoesInEntriesThatTheLogTakes() {
    Fill.Builder fill = Fill.newBuilder().setSealedAt(9).setKeysTo(ByteString.copyFromUtf8("e"));
    for (int letter = 0; letter < 3; letter++) {
      fill.addKeys(
          MovedKey.newBuilder()
              .setKey(ByteString.copyFromUtf8("d" + letter))
              .setValue(ByteString.copyFrom(new byte[3 << 20])));
    }

    List<Fill> pieces = ChildWork.pieces(fill.build());

    assertThat(pieces).allMatch(piece -> piece.getSerializedSize() < Replica.MAX_ENTRY_BYTES);
    assertThat(pieces.stream().flatMap(piece -> piece.getKeysList().stream()))
        .isEqualTo(fill.getKeysList());
    assertThat(pieces)
        .filteredOn(piece -> !piece.getKeysTo().isEmpty())
        .containsExactly(pieces.getFirst());
    assertThat(pieces)
        .filteredOn(piece -> piece.getSealedAt() > 0)
        .containsExactly(pieces.getLast());
  }
}
