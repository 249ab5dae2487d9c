package io.freshet.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class MeasurementTest {
  @Test
  void failedQueriesOfSeveralPartsAddUpByTheirSecond() throws DataFormatException {
    Measurement first = new Measurement();
    first.countFailedQueries(3, 2);
    Measurement second = new Measurement();
    second.countFailedQueries(3, 1);
    second.countFailedQueries(12, 5);

    first.add(saved(second));

    assertThat(saved(first).path("failed_queries_by_second").toString())
        .isEqualTo("{\"3\":3,\"12\":5}");
  }

  private static JsonNode saved(Measurement measurement) {
    return JsonMapper.shared().readTree(measurement.toDetailedJson().toString());
  }
}
