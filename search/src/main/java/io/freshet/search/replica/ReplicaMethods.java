package io.freshet.search.replica;

import io.freshet.runtime.Rpc;
import io.freshet.search.replica.wire.FilePiece;
import io.freshet.search.replica.wire.FilesRequest;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;

/** The calls that search replicas answer. */
public final class ReplicaMethods {
  public static final Rpc.Method<Publication, ReplicaState> PUBLISH =
      new Rpc.Method<>("search.publish", Publication.parser(), ReplicaState.parser())
          .with(Rpc.Detour.OPEN_CALLS);

  /** The same, for the pieces of a catch-up, out of the way of live traffic. */
  public static final Rpc.Method<Publication, ReplicaState> PUBLISH_PIECE =
      new Rpc.Method<>("search.publish-piece", Publication.parser(), ReplicaState.parser(), true)
          .with(Rpc.Detour.OPEN_CALLS);

  static final Rpc.Method<FilesRequest, FilePiece> FILES =
      new Rpc.Method<>("search.files", FilesRequest.parser(), FilePiece.parser(), true);

  private ReplicaMethods() {}
}
