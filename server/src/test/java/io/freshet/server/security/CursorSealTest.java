package io.freshet.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.InvalidInputException;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CursorSealTest {
  @Test
  void onlyNodesWithTheSameSecretOpenAWholeCursor() {
    Random random = new Random(1);
    CursorSeal here = new CursorSeal("ours");
    CursorSeal elsewhere = new CursorSeal("ours");
    for (int round = 0; round < 300; round++) {
      byte[] bytes = new byte[20 + random.nextInt(100)];
      random.nextBytes(bytes);
      // Every cursor begins with the tag of its format.
      bytes[0] = 8;
      String plain = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
      String sealed = here.seal(plain);
      String cut = sealed.substring(0, random.nextInt(2, sealed.length()));

      assertThat(sealed).isEqualTo(elsewhere.seal(plain)).doesNotContain(plain.substring(0, 8));
      assertThat(elsewhere.open(sealed)).isEqualTo(plain);
      assertThat(elsewhere.open(plain)).isEqualTo(plain);
      assertThatThrownBy(() -> here.open(cut)).isInstanceOf(InvalidInputException.class);
      assertThatThrownBy(() -> new CursorSeal("theirs").open(sealed))
          .isInstanceOf(InvalidInputException.class);
    }
  }
}
