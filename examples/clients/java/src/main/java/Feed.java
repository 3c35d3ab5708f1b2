import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Saves readings from eight monitors until its input ends, and prints each one's key and revision. */
public class Feed {
  static volatile boolean hasEnded;

  public static void main(String[] arguments) throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (Client client = Keepers.connect()) {
      var feeds = new ArrayList<Future<Void>>();
      for (int monitor = 0; monitor < 8; monitor++) {
        String prefix = "feed/java/" + monitor + ".";
        feeds.add(threads.submit(() -> feed(client, prefix)));
      }
      System.in.readAllBytes();
      hasEnded = true;
      for (var feed : feeds) {
        feed.get();
      }
    } finally {
      threads.shutdown();
    }
  }

  static Void feed(Client client, String prefix) throws Exception {
    for (int reading = 0; reading == 0 || !hasEnded; reading++) {
      var key = ByteSequence.from(prefix + reading, UTF_8);
      var saved = client.getKVClient().put(key, ByteSequence.from("72", UTF_8)).get();
      System.out.println(prefix + reading + " " + saved.getHeader().getRevision());
      Thread.sleep(10);
    }
    return null;
  }
}
