import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.Client;
import io.etcd.jetcd.ClientBuilder;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientStreamTracer;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.File;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Connects jetcd to blindlog, so that each write is applied once. */
public class Keepers implements ClientInterceptor {
  // UNKNOWN is the code of some broken connections, but also of an election's answers, and of any
  // through etcd's proxy.
  static final Pattern PASSING_TEXT =
      Pattern.compile("too many request|request timed out|etcdserver: no leader");
  static final Pattern ANSWER_TEXT =
      Pattern.compile("etcdserver:|election:|mutex:|\"leader\" field");

  /** Reads the variables that etcdctl does. */
  public static Client connect() throws Exception {
    return builder().build();
  }

  /** For a client with more settings, such as {@code .header("blindlog-user", name)}. */
  public static ClientBuilder builder() throws Exception {
    return Client.builder()
        .endpoints(System.getenv("ETCDCTL_ENDPOINTS").split(","))
        .sslContext(tls -> tls.trustManager(file("CACERT")).keyManager(file("CERT"), file("KEY")))
        .interceptor(new Keepers())
        // With a limit, a write whose answer is larger would be applied and yet fail.
        .maxInboundMessageSize(Integer.MAX_VALUE)
        // Only pings tell a watch or a waiting lock that its keeper has frozen.
        .keepaliveTime(Duration.ofSeconds(10))
        .keepaliveTimeout(Duration.ofSeconds(5));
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

  /** Whether the client was closed, so that no try can be answered. */
  static boolean isClosed(Status status) {
    return String.valueOf(status.getDescription()).startsWith("Channel shutdown");
  }

  static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  /**
   * Repeats blindlog's metadata in the only field that `etcd grpc-proxy` forwards. Unlike an
   * interceptor, it comes after jetcd has added the headers of its builder.
   */
  static class Token extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo stream, Metadata headers) {
      var fields =
          headers.keys().stream()
              .filter(name -> name.startsWith("blindlog-"))
              .map(name -> name + "=" + URLEncoder.encode(headers.get(key(name)), UTF_8));
      headers.put(key("token"), fields.collect(Collectors.joining("&")));
      return new ClientStreamTracer() {};
    }
  }

  @Override
  public <Q, A> ClientCall<Q, A> interceptCall(
      MethodDescriptor<Q, A> method, CallOptions options, Channel channel) {
    if ("LeaseKeepAlive".equals(method.getBareMethodName())) {
      return new Renewals<>(() -> channel.newCall(method, options));
    }
    if (method.getType() != MethodDescriptor.MethodType.UNARY) {
      return channel.newCall(method, options);
    }
    // It may wait for days, and a try that ends gives up its place in the queue.
    boolean waits = Set.of("Lock", "Campaign").contains(method.getBareMethodName());
    var ours = options.withStreamTracerFactory(new Token());
    return new Once<>(
        deadline -> channel.newCall(method, waits ? ours : ours.withDeadline(deadline)), waits);
  }

  /**
   * Sends a renewal that goes unanswered to the other keepers too, and goes on with the call that
   * answers first. It waits for all of them, since the link or a proxy may only be slow.
   */
  static class Renewals<Q, A> extends ClientCall<Q, A> {
    final Supplier<ClientCall<Q, A>> newCall;
    final List<ClientCall<Q, A>> calls = new CopyOnWriteArrayList<>();
    Listener<A> caller;
    Metadata headers;
    final Deadline end = Deadline.after(5, MINUTES);
    Q unanswered;
    long answers;
    boolean isWaiting;
    boolean isEnding;

    Renewals(Supplier<ClientCall<Q, A>> newCall) {
      this.newCall = newCall;
    }

    @Override
    public synchronized void start(Listener<A> caller, Metadata headers) {
      this.caller = caller;
      this.headers = headers;
      open();
    }

    @Override
    public synchronized void sendMessage(Q renewal) {
      if (!isWaiting) {
        isWaiting = true;
        unanswered = renewal;
        repeatLater(renewal, answers);
      }
      calls.forEach(call -> call.sendMessage(renewal));
    }

    @Override
    public synchronized void halfClose() {
      isEnding = true;
      calls.forEach(ClientCall::halfClose);
    }

    @Override
    public void request(int messages) {}

    @Override
    public synchronized void cancel(String message, Throwable cause) {
      isEnding = true;
      calls.forEach(call -> call.cancel(message, cause));
    }

    ClientCall<Q, A> open() {
      var call = newCall.get();
      var copy = new Metadata();
      copy.merge(headers);
      calls.add(call);
      call.start(
          new Listener<>() {
            @Override
            public void onMessage(A answer) {
              if (keepOnly(call)) {
                caller.onMessage(answer);
              }
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              Runnable close =
                  () -> {
                    if (wasLast(call, status)) {
                      caller.onClose(status, trailers);
                    }
                  };
              if (mayBeReplaced(status)) {
                CompletableFuture.delayedExecutor(250, MILLISECONDS).execute(close);
              } else {
                close.run();
              }
            }
          },
          copy);
      call.request(Integer.MAX_VALUE);
      return call;
    }

    void repeatLater(Q renewal, long before) {
      // The library gives up a lease whose first renewal takes 5 s, so another keeper must have time.
      CompletableFuture.delayedExecutor(2500, MILLISECONDS).execute(() -> repeat(renewal, before));
    }

    synchronized void repeat(Q renewal, long before) {
      if (answers == before && !isEnding && !calls.isEmpty()) {
        // All of the client's calls turn one round robin, so one more may go to the same keeper.
        // Three in a row go to three keepers, unless another thread's call comes between them.
        for (int more = 0; more < 3 && calls.size() < 10; more++) {
          open().sendMessage(renewal);
        }
        repeatLater(renewal, before);
      }
    }

    /** The library itself repeats the other leases' renewals that are still unanswered. */
    synchronized boolean keepOnly(ClientCall<Q, A> first) {
      if (!calls.contains(first)) {
        return false;
      }
      answers++;
      isWaiting = false;
      for (var call : calls) {
        if (call != first && calls.remove(call)) {
          call.cancel("another keeper has answered", null);
        }
      }
      return true;
    }

    /** The library makes a failed call again, but not that of {@code keepAliveOnce}. */
    synchronized boolean mayBeReplaced(Status status) {
      boolean mayPass = Once.isPassing(status) && !isClosed(status) && !end.isExpired();
      return mayPass && answers == 0 && !isEnding;
    }

    synchronized boolean wasLast(ClientCall<Q, A> call, Status status) {
      if (!calls.remove(call) || !calls.isEmpty()) {
        return false;
      }
      if (!mayBeReplaced(status)) {
        return true;
      }
      var next = open();
      if (isWaiting) {
        next.sendMessage(unanswered);
      }
      return false;
    }
  }

  /** Gives a call an id, and sends it until it is answered. Keepers ignore the id of a read. */
  static class Once<Q, A> extends ClientCall<Q, A> {
    final Function<Deadline, ClientCall<Q, A>> newTry;
    final boolean waits;
    UUID id;
    volatile Deadline end;
    volatile long trySeconds = 10;
    Listener<A> caller;
    Metadata headers;
    Q request;
    volatile boolean isCancelled;
    ClientCall<Q, A> call;

    Once(Function<Deadline, ClientCall<Q, A>> newTry, boolean waits) {
      this.newTry = newTry;
      this.waits = waits;
      takeNewId();
    }

    /** An id is remembered for ten minutes, so its tries must end well before that. */
    void takeNewId() {
      id = uuid7();
      end = Deadline.after(5, MINUTES);
    }

    @Override
    public void start(Listener<A> caller, Metadata headers) {
      this.caller = caller;
      this.headers = headers;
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
    public synchronized void cancel(String message, Throwable cause) {
      isCancelled = true;
      if (call != null) {
        call.cancel(message, cause);
      }
    }

    synchronized void send(long pauseMs) {
      if (isCancelled) {
        caller.onClose(Status.CANCELLED, new Metadata());
        return;
      }
      if (waits && end.isExpired()) {
        // The lease still finds its key in the queue.
        takeNewId();
      }
      call = newTry.apply(Deadline.after(trySeconds, SECONDS).minimum(end));
      var copy = new Metadata();
      copy.merge(headers);
      if (!copy.containsKey(key("blindlog-request-id"))) {
        copy.put(key("blindlog-request-id"), id.toString());
      }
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
              } else if (isCancelled || isClosed(status) || !waits && end.isExpired()) {
                // With another code, the library might start over, with a new id.
                var unknown = Status.ABORTED.withDescription("the outcome is unknown: " + status);
                caller.onClose(unknown, trailers);
              } else {
                if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
                  // It may be too large to cross its link in that time.
                  trySeconds = Math.min(2 * trySeconds, 300);
                }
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
      var text = String.valueOf(status.getDescription());
      return switch (status.getCode()) {
        case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, INTERNAL -> true;
        case UNKNOWN -> PASSING_TEXT.matcher(text).find() || !ANSWER_TEXT.matcher(text).find();
        default -> PASSING_TEXT.matcher(text).find();
      };
    }
  }
}
