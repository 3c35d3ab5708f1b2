import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.Client;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.File;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Connects jetcd to blindlog, so that each write is applied once. */
public class Keepers implements ClientInterceptor {
  static final Metadata.Key<String> ID =
      Metadata.Key.of("blindlog-request-id", Metadata.ASCII_STRING_MARSHALLER);

  /** Reads the variables that etcdctl does. */
  public static Client connect() throws Exception {
    return Client.builder()
        .endpoints(System.getenv("ETCDCTL_ENDPOINTS").split(","))
        .sslContext(tls -> tls.trustManager(file("CACERT")).keyManager(file("CERT"), file("KEY")))
        .interceptor(new Keepers())
        .build();
  }

  static File file(String name) {
    return new File(System.getenv("ETCDCTL_" + name));
  }

  /** It carries its time, so a try that comes too late is refused. */
  static UUID uuid7() {
    var random = UUID.randomUUID();
    long high = System.currentTimeMillis() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff;
    return new UUID(high, random.getLeastSignificantBits());
  }

  @Override
  public <Q, A> ClientCall<Q, A> interceptCall(
      MethodDescriptor<Q, A> method, CallOptions options, Channel channel) {
    if (method.getType() != MethodDescriptor.MethodType.UNARY) {
      return channel.newCall(method, options);
    }
    return new Once<>(() -> channel.newCall(method, options.withDeadlineAfter(10, SECONDS)));
  }

  /** Gives a call an id, and sends it until it is answered. Keepers ignore the id of a read. */
  static class Once<Q, A> extends ClientCall<Q, A> {
    final Supplier<ClientCall<Q, A>> newTry;
    // An id is remembered for ten minutes, so the tries must end well before that.
    final Deadline end = Deadline.after(5, MINUTES);
    Listener<A> caller;
    Metadata headers;
    Q request;
    volatile boolean isCancelled;

    Once(Supplier<ClientCall<Q, A>> newTry) {
      this.newTry = newTry;
    }

    @Override
    public void start(Listener<A> caller, Metadata headers) {
      this.caller = caller;
      this.headers = headers;
      headers.put(ID, uuid7().toString());
    }

    @Override
    public void sendMessage(Q request) {
      this.request = request;
    }

    @Override
    public void halfClose() {
      send(50);
    }

    @Override
    public void request(int messages) {}

    @Override
    public void cancel(String message, Throwable cause) {
      isCancelled = true;
    }

    void send(long pauseMs) {
      var call = newTry.get();
      var copy = new Metadata();
      copy.merge(headers);
      call.start(
          new Listener<>() {
            A answer;

            @Override
            public void onMessage(A message) {
              answer = message;
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              if (status.isOk()) {
                caller.onMessage(answer);
              }
              if (!isPassing(status)) {
                caller.onClose(status, trailers);
              } else if (isCancelled || end.isExpired()) {
                // With another code, the library might start over, with a new id.
                var unknown = Status.ABORTED.withDescription("the outcome is unknown: " + status);
                caller.onClose(unknown, trailers);
              } else {
                CompletableFuture.delayedExecutor(pauseMs, MILLISECONDS)
                    .execute(() -> send(Math.min(2 * pauseMs, 2000)));
              }
            }
          },
          copy);
      call.request(2);
      call.sendMessage(request);
      call.halfClose();
    }

    static boolean isPassing(Status status) {
      return switch (status.getCode()) {
        case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, INTERNAL, UNKNOWN -> true;
        default -> String.valueOf(status.getDescription()).contains("too many request");
      };
    }
  }
}
