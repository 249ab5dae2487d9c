package io.freshet.sources;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidationTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: text}
        moderation:
          fields: {state: keyword}
          lookup:
            url: "http://127.0.0.1:9001/replica/{id}?key=hunter2"
            primary_url: "${env:PRIMARY}/{id}"
            primary_per_second: 200
            headers: {Authorization: "Bearer hunter2"}
        views: {versions: staging, fields: {views: long}}
        tokens:
          derive: {from: [catalog.title], url: "http://127.0.0.1:9002/tokens"}
          fields: {tokens: keyword}
      sources:
        db:
          type: postgres
          url: "postgresql://me:hunter2@db:5432/shop"
          tables: [{table: videos, group: catalog, columns: {title: name}}]
        events:
          type: kafka
          brokers: "kafka:9092"
          topic: verdicts
          group: moderation
          format: announcements
          properties: {client.rack: a}
      """;

  @Test
  void acceptsEveryKindOfBlockWithoutReadingItsSecrets() {
    assertThatCode(() -> Sources.validate(Configuration.parse(YAML))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          primary_per_second | primary_per_sec | line 10, groups.moderation.lookup.primary_per_sec: unknown key
          second: 200 | second: 0 | must be from 1
          replica/{id} | replica | needs {id}
          http://127.0.0.1:9001 | ftp://host | expected an http:// or https:// URL
          http://127.0.0.1:9001 | http://{id}.host | {id} must be in the path
          http://127.0.0.1:9001 | http://me:hunter2@host | Authorization header
          Bearer hunter2 | Bearer\\nhunter2 | the header 'Authorization' cannot be set
          , url: "http://127.0.0.1:9002/tokens" | , model: 1 | needs the url of a service
          url: "http://127.0.0.1:9002/tokens" | builtin: token | did you mean 'tokens'
          type: postgres | type: postgre | did you mean 'postgres'
          5432/shop | 5432 | expected postgresql://host:port/database
          {title: name} | {titel: name} | did you mean 'title'
          group: catalog | group: tokens | tokens is derived
          group: catalog, columns: {title: name} | group: moderation | cannot have a lookup too
          group: moderation | group: views | has versions: staging
          group: moderation | group: catalog | announcements need a lookup
          topic: verdicts | topic: a/b | not a valid name for a topic
          client.rack: a | enable.auto.commit: true | the connector sets this itself
          """)
  void refusesAMistakeNamingItButNoSecret(String right, String wrong, String message) {
    Configuration configuration = Configuration.parse(YAML.replace(right, wrong));
    assertThatThrownBy(() -> Sources.validate(configuration))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void groupOfAChangeLogTakesNoOtherSource() {
    String yaml =
        YAML.replace("group: moderation", "group: catalog").replace("announcements", "values");
    assertThatThrownBy(() -> Sources.validate(Configuration.parse(yaml)))
        .hasMessageContaining("group catalog is written twice");
  }
}
