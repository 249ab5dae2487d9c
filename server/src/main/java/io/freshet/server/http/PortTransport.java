package io.freshet.server.http;

import com.google.common.reflect.Reflection;
import io.netty.bootstrap.ServerBootstrap;
import io.vertx.core.transport.Transport;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The machine's best transport, which shows each listening socket's setup before it is bound.
 * Vert.x shows it to nothing else.
 */
final class PortTransport implements Transport {
  private final Transport best;
  private final Consumer<ServerBootstrap> beforeBinding;

  PortTransport(Consumer<ServerBootstrap> beforeBinding) {
    Transport ofThisSystem = Transport.nativeTransport();
    best = ofThisSystem != null && ofThisSystem.available() ? ofThisSystem : Transport.NIO;
    this.beforeBinding = beforeBinding;
  }

  @Override
  public String name() {
    return best.name();
  }

  @Override
  public boolean available() {
    return best.available();
  }

  @Override
  public Throwable unavailabilityCause() {
    return best.unavailabilityCause();
  }

  @Override
  public io.vertx.core.spi.transport.Transport implementation() {
    return Reflection.newProxy(
        io.vertx.core.spi.transport.Transport.class,
        (_, method, arguments) -> forward(method, arguments));
  }

  private Object forward(Method method, Object @Nullable [] arguments) throws Throwable {
    if (arguments != null && arguments[arguments.length - 1] instanceof ServerBootstrap port) {
      beforeBinding.accept(port);
    }
    try {
      return method.invoke(best.implementation(), arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
