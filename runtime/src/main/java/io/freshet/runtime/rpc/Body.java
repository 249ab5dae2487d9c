package io.freshet.runtime.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;

/** A message whose type only its handler knows. */
sealed interface Body {
  <M extends MessageLite> M as(Parser<M> parser) throws InvalidProtocolBufferException;

  /** From another node. */
  record Encoded(ByteBuffer bytes) implements Body {
    @Override
    public <M extends MessageLite> M as(Parser<M> parser) throws InvalidProtocolBufferException {
      return parser.parseFrom(bytes);
    }
  }

  /** From this node, which never encoded it. */
  record Local(MessageLite message) implements Body {
    @Override
    @SuppressWarnings("unchecked") // A name stands for one method, and so for one type.
    public <M extends MessageLite> M as(Parser<M> parser) {
      return (M) message;
    }
  }
}
