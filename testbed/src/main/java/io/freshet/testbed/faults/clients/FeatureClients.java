package io.freshet.testbed.faults.clients;

import io.freshet.testbed.faults.history.Workload;
import io.freshet.testbed.faults.outside.Outside;
import io.freshet.testbed.load.Http;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes the clients that exercise features.
 *
 * @param dir for their files
 * @param run the prefix of the trial's ids
 */
public record FeatureClients(
    Recorder recorder,
    Operator operator,
    Http http,
    Access access,
    Outside outside,
    Path dir,
    String run) {
  private static final Set<Feature> ON_STITCHED_ITEMS =
      Set.of(Feature.DERIVED, Feature.CONNECTORS, Feature.CLIENT);

  public List<Client> of(Set<Feature> features) {
    List<Client> clients = new ArrayList<>();
    if (!Collections.disjoint(features, ON_STITCHED_ITEMS)) {
      clients.add(new StitchedItems(recorder, http, run));
    }
    features.stream()
        .sorted()
        .filter(feature -> feature != Feature.KEYS || access.authority() != null)
        .filter(feature -> feature != Feature.LETTERS || features.contains(Feature.CONNECTORS))
        .forEach(feature -> clients.add(clientOf(feature)));
    return clients;
  }

  /** They come after all others, whose draws from the seed thus stay the same. */
  public List<Client> of(
      Workload workload, Set<Feature> features, int rate, int items, List<Path> disks) {
    return switch (workload) {
      case USUAL -> List.of();
      case CORRECTIONS ->
          List.of(
              new Corrector(scripted(), run),
              new IdReuser(scripted(), outside.services(), run, wordOfRun()));
      case CHILDREN -> List.of(new FamilyKeeper(scripted(), outside.servers().families, run));
      case SIGHT ->
          List.of(
              new ReelKeeper(scripted(), features.contains(Feature.TREES)),
              new ProgrammeWatcher(scripted()),
              new Eraser(scripted(), disks));
      case SWEEPS -> List.of(new TableKeeper(scripted(), outside.servers().listings, rate, items));
    };
  }

  /** Letters alone, so that it is not split. */
  private String wordOfRun() {
    return run.chars()
        .mapToObj(c -> Character.toString(Character.isDigit(c) ? c - '0' + 'g' : c))
        .collect(Collectors.joining());
  }

  private ScriptedIds scripted() {
    return new ScriptedIds(recorder, http, operator);
  }

  private Client clientOf(Feature feature) {
    return switch (feature) {
      case DERIVED -> new StoryTeller(recorder, operator, run);
      case CONNECTORS -> new SourceWriter(recorder, operator, outside.servers(), run);
      case LETTERS -> new GarbageSender(recorder, operator, outside.servers());
      case CLIENT -> new JavaClientUser(recorder, access, run);
      case PAGING -> new Pager(recorder, http, run);
      case FEED -> new FeedFollower(recorder, http, operator, run);
      case IMPORT -> new FileImporter(recorder, access, dir, run);
      case BACKUP -> new BackupTaker(recorder, access, dir);
      case REUSE -> new IdReuser(scripted(), outside.services(), run, null);
      case RANKING -> new Comparer(recorder, http, operator);
      case TREES -> new Analyst(recorder, http, run);
      case KEYS -> new KeyHolder(recorder, http, operator, run);
    };
  }
}
