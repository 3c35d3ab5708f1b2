import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.lease.LeaseKeepAliveResponse;
import io.etcd.jetcd.support.Observers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

public class Feed {
  public static void main(String[] arguments) {
    try {
      var client = Keepers.builder().header("blindlog-user", "a&b").build();
      var key = ByteSequence.from(new byte[] {'k'});
      client.getKVClient().put(key, key).get();
      client.getLockClient().lock(key, 7).get();
      // For lease 7, the first try is never answered. For lease 8, every try is slow.
      // For lease 9, the first three are never answered, as if all had gone to one frozen keeper.
      client.getLeaseClient().keepAliveOnce(7).get(60, TimeUnit.SECONDS);
      client.getLeaseClient().keepAliveOnce(8).get(60, TimeUnit.SECONDS);
      var renewed = new CompletableFuture<LeaseKeepAliveResponse>();
      var observer = Observers.<LeaseKeepAliveResponse>builder().onNext(renewed::complete);
      client.getLeaseClient().keepAlive(9, observer.onError(renewed::completeExceptionally).build());
      renewed.get(60, TimeUnit.SECONDS);
      var told =
          client.getKVClient().get(key).handle((answer, error) -> "" + error).get()
              + client.getElectionClient().leader(key).handle((answer, error) -> "" + error).get();
      System.out.println(told);
      System.exit(told.contains("permission denied") && told.contains("NoLeader") ? 0 : 1);
    } catch (Exception error) {
      error.printStackTrace();
      System.exit(1);
    }
  }
}
