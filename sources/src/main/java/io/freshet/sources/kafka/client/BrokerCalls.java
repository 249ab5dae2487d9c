package io.freshet.sources.kafka.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.LogContext;
import org.apache.kafka.common.utils.Time;

/** Calls to chosen brokers, for one thread. Kafka's own clients choose whom they ask. */
final class BrokerCalls implements ProvenEnds.Calls {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final long POLL_MILLIS = 50;

  private record Call(
      AbstractRequest.Builder<?> request, Consumer<Optional<AbstractResponse>> onEnd) {}

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final Map<Node, Call> unsent = new HashMap<>();

  BrokerCalls(Map<String, Object> settings) {
    client =
        ClientUtils.createNetworkClient(
            new AdminClientConfig(settings),
            "freshet-ends",
            metrics,
            "freshet-ends",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            (int) PATIENCE.toMillis(),
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
  }

  @Override
  public void ask(
      Node broker, AbstractRequest.Builder<?> request, Consumer<Optional<AbstractResponse>> onEnd) {
    unsent.put(broker, new Call(request, onEnd));
  }

  @Override
  public boolean await(BooleanSupplier isEnough) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      Map.copyOf(unsent).forEach(this::trySending);
      if (isEnough.getAsBoolean()) {
        return true;
      }
      if (System.nanoTime() - deadline > 0 || (unsent.isEmpty() && !client.hasInFlightRequests())) {
        return false;
      }
      client.poll(POLL_MILLIS, Time.SYSTEM.milliseconds());
    }
  }

  private void trySending(Node broker, Call call) {
    long now = Time.SYSTEM.milliseconds();
    if (client.ready(broker, now)) {
      unsent.remove(broker);
      client.send(
          client.newClientRequest(
              broker.idString(),
              call.request(),
              now,
              true,
              (int) PATIENCE.toMillis(),
              reply -> call.onEnd().accept(Optional.ofNullable(reply.responseBody()))),
          now);
    } else if (client.connectionFailed(broker)) {
      unsent.remove(broker);
      call.onEnd().accept(Optional.empty());
    }
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
