import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.KeyValue;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.DeleteOption;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.watch.WatchEvent;
import io.etcd.jetcd.watch.WatchResponse;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Keeps a copy of a patient's medications, with jetcd: one read, then a watch from the revision
 * after it, so that no change can fall between the two.
 */
public class Medications {
  static final String FOLDER = "patient/7/MedicationRequest.";

  public static void main(String[] arguments) throws Exception {
    try (Client client = Keepers.connect()) {
      KV kv = client.getKVClient();
      kv.put(bytes(FOLDER + "1"), bytes("amoxicillin")).get();

      var copy = new TreeMap<String, String>();
      var loaded = kv.get(bytes(FOLDER), GetOption.builder().isPrefix(true).build()).get();
      loaded.getKvs().forEach(record -> keep(copy, record));
      System.out.println("loaded " + copy);

      // Before the watch has even begun, one drug is swapped for another.
      var stop = Op.delete(bytes(FOLDER + "1"), DeleteOption.DEFAULT);
      var start = Op.put(bytes(FOLDER + "2"), bytes("doxycycline"), PutOption.DEFAULT);
      kv.txn().Then(stop, start).commit().get();

      var responses = new LinkedBlockingQueue<WatchResponse>();
      long next = loaded.getHeader().getRevision() + 1;
      var since = WatchOption.builder().isPrefix(true).withRevision(next).build();
      try (var watch = client.getWatchClient().watch(bytes(FOLDER), since, responses::add)) {
        // A transaction's events come together, so the copy never shows both drugs, or neither.
        var response = Objects.requireNonNull(responses.poll(60, SECONDS), "no events came");
        for (WatchEvent event : response.getEvents()) {
          if (event.getEventType() == WatchEvent.EventType.DELETE) {
            copy.remove(event.getKeyValue().getKey().toString(UTF_8));
          } else {
            keep(copy, event.getKeyValue());
          }
        }
      }
      System.out.println("now " + copy);
      if (!copy.equals(Map.of(FOLDER + "2", "doxycycline"))) {
        throw new AssertionError("the copy is wrong");
      }
    }
  }

  static void keep(Map<String, String> copy, KeyValue record) {
    copy.put(record.getKey().toString(UTF_8), record.getValue().toString(UTF_8));
  }

  static ByteSequence bytes(String text) {
    return ByteSequence.from(text, UTF_8);
  }
}
