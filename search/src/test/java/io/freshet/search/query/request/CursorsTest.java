package io.freshet.search.query.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.search.query.statistics.WordTable;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.WordCounts;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class CursorsTest {
  private static final String PLAIN = "title: text, rank: long";
  private static final String NO_PHRASES = "title: {type: text, phrases: false}, rank: long";
  private static final String TWO_FIELDS = "title: text, rank: long, body: text";

  @Test
  void aCursorOutlastsChangesThatLeaveItsOrderAlone() {
    follow("{'q':'rye bread'}", NO_PHRASES);
    follow("{'q':'rye','search_in':['catalog.title']}", TWO_FIELDS);
    follow("{'q':'rye','sort':['catalog.views']}", TWO_FIELDS);
    follow("{'q':'loaves','sort':['catalog.views']}", "title: {type: text, analyzer: english}");
    follow("{}", TWO_FIELDS);
  }

  @Test
  void aChangeOfItsScoresIsNamedAsACause() {
    for (String fields : List.of(TWO_FIELDS, "title: {type: text, weight: 4}")) {
      assertThatThrownBy(() -> follow("{'q':'rye'}", fields))
          .hasMessageContaining("the configuration has since changed");
    }
  }

  @Test
  void aCursorDoesNotPassFromLongsToDoubles() {
    assertThatThrownBy(() -> follow("{'sort':['catalog.rank']}", "title: text, rank: double"))
        .hasMessageContaining("the configuration has since changed");
  }

  @Test
  void aCursorOfAnEarlierReleaseIsAcceptedUnlessItsScoresHaveChanged() throws IOException {
    assertThat(parse(withEarlierCursor("{'sort':['catalog.rank']}"), PLAIN).hasAfter()).isTrue();
    ObjectNode scored = withEarlierCursor("{'q':'rye'}");
    assertThatThrownBy(() -> parse(scored, PLAIN)).hasMessageContaining("from this release");
  }

  @Test
  void aCursorDoesNotPassFromLongsToTimestamps() {
    assertThatThrownBy(() -> follow("{'sort':['catalog.rank']}", "title: text, rank: timestamp"))
        .hasMessageContaining("the configuration has since changed");
  }

  @Test
  void aCursorOfAnEarlierReleaseByATimestampIsAccepted() throws IOException {
    assertThat(
            parse(withEarlierCursor("{'sort':['catalog.rank']}"), "title: text, rank: timestamp")
                .hasAfter())
        .isTrue();
  }

  private static ObjectNode withEarlierCursor(String text) throws IOException {
    ObjectNode request = json(text);
    PageCursor earlier =
        PageCursor.parseFrom(Base64.getUrlDecoder().decode(cursor(request))).toBuilder()
            .setFormat(1)
            .clearStatistics()
            .build();
    return request.put("after", Base64.getUrlEncoder().encodeToString(earlier.toByteArray()));
  }

  private static void follow(String text, String laterFields) {
    ObjectNode request = json(text);
    request.put("after", cursor(request));
    assertThat(parse(request, laterFields).getAfter().getId().toStringUtf8()).isEqualTo("last");
  }

  private static String cursor(ObjectNode request) {
    RankedItem last = RankedItem.newBuilder().setId(ByteString.copyFromUtf8("last")).build();
    return Cursors.write(
        new WordTable(WordCounts.getDefaultInstance()).applyTo(parse(request, PLAIN)), last, 1);
  }

  private static Search parse(ObjectNode request, String fields) {
    Configuration configuration =
        Configuration.parse(
            "{owner: catalog, groups: {catalog: {fields: {views: long, " + fields + "}}}}");
    return RequestParser.parse(request, configuration).search();
  }

  private static ObjectNode json(String text) {
    return (ObjectNode) Json.MAPPER.readTree(text.replace('\'', '"'));
  }
}
