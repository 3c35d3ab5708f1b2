import io.etcd.jetcd.ByteSequence;

public class Feed {
  public static void main(String[] arguments) {
    try {
      var client = Keepers.connect();
      var records = client.getKVClient();
      // Its first eight tries fail.
      client.getLeaseClient().keepAliveOnce(2).get();
      client.close();
      var key = ByteSequence.from(new byte[] {'k'});
      System.exit(records.put(key, key).handle((answer, error) -> error != null ? 0 : 1).get());
    } catch (Exception error) {
      error.printStackTrace();
      System.exit(1);
    }
  }
}
