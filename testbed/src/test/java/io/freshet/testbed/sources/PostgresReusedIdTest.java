package io.freshet.testbed.sources;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An id is used again twice before its row of a table with a link or a time can be read. */
class PostgresReusedIdTest extends PostgresFixture {
  private static final ItemId A = ItemId.of("a");
  private static final String LINKED =
      """
        upload: {fields: {who: keyword, note: keyword}}
        channel: {link: upload.who, fields: {state: keyword}, hide_when: {state: [banned]}}
      """;
  private static final String TIMED =
      """
        upload: {fields: {who: keyword, note: keyword, ends: timestamp}}
      serve: {until: upload.ends}
      """;

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void lastItemGetsTheWholeRow(boolean hasLink, boolean tableOwns) throws SQLException {
    sql("create table uploads (id text primary key, who text, note text, ends timestamptz)");
    sql("insert into uploads values ('a', 'c', 'kept'); insert into videos values ('a', '1')");
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {title: text}}
        %s
        sources:
          db:
            type: postgres
            url: "%s"
            tables: [{table: uploads, group: upload}%s]
        """
            .formatted(
                hasLink ? LINKED : TIMED,
                server.url(database),
                tableOwns ? ", {table: videos, group: catalog, columns: {title: name}}" : "");
    rig.close();
    rig = new Rig(yaml, folder);
    startWithoutAudit(yaml);
    if (!tableOwns) {
      rig.write(new Change.Put(A, rig.group("catalog"), Version.of(1), Fields.of("1")));
    }
    rig.expect("a", "upload", "{'who':'c','note':'kept'}");

    try (Connection _ = begin("lock table uploads")) {
      for (int life = 2; life <= 3; life++) {
        useAgain(life, tableOwns);
        expectTitle("a", String.valueOf(life));
      }
    }

    rig.expect("a", "upload", "{'who':'c','note':'kept'}");
  }

  private void useAgain(int life, boolean tableOwns) {
    int catalog = rig.group("catalog");
    if (tableOwns) {
      sql("delete from videos");
      sql("insert into videos values ('a', '%d')".formatted(life));
    } else {
      rig.write(new Change.Delete(A, catalog, Version.of(2L * life)));
      rig.write(new Change.Create(A, catalog, Version.of(2L * life + 1), Fields.of("" + life)));
    }
  }
}
