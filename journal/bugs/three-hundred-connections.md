# Under a limit of 1,024 open files, only half of the clinics got in

**How it showed.** A keeper of one shard started under a hard limit of 1,024, and then refused every connection after the 143rd. Larkspur has 300 clinics.

**Who found it.** A review of the fix for ST5 and CL6, which had documented the figure.

**Cause.** Each connection held two descriptors, since HTTP/2 takes its stream for good and the keeper still needs to reach the socket.

**Fix.** The stream is shared instead (`etcd-api/src/cork.rs`). Files kept open for reading get an eighth of the spare descriptors, not three sixteenths, and clients get the difference.

**Test.** `TestThreeHundredClinicsGetInUnderTheUsualLimitOnFiles`.

**Cost.** An uncontended lock for each read and write of a connection. Under a limit below about 2,400, a keeper opens files again more often.
With more shards or a large index, 1,024 is still too few for 300 connections. The keeper logs that when it refuses one, and names the limit. The unit file allows 1,048,576.
