//! Times the candidate libraries on the field arithmetic alone, 3 of 7, on one core.
//!
//!     cargo run --release -p dealing --example libraries

mod timing;

use std::hint::black_box;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use timing::micros;

/// Adds a constant times the first slice to the second.
type MultiplyAdd = fn(u8, &[u8], &mut [u8]);

const KERNELS: [(&str, MultiplyAdd); 3] = [
    ("fec-rs", fec_rs::galois::mul_slice_xor),
    ("rustfs-erasure-codec", rustfs_erasure_codec::galois_8::mul_slice_xor),
    ("reed-solomon-erasure", reed_solomon_erasure::galois_8::mul_slice_xor),
];

fn main() {
    println!("{:8}{:>9}  {:22}{:>11}{:>11}", "mode", "batch", "library", "encode µs", "decode µs");
    // `shamir` makes five shares out of three batch-sized anchors, and gets one anchor back.
    for (mode, stripes, made) in [("ssms", 3, 4), ("shamir", 1, 5)] {
        for batch_bytes in [8_usize << 10, 1 << 20] {
            let share = vec![0xa7; (batch_bytes / stripes).next_multiple_of(2)];
            let times = KERNELS.map(|(name, kernel)| {
                (name, [made, stripes].map(|n| by_matrix(kernel, &share, n)))
            });
            for (name, [encode, decode]) in
                times.into_iter().chain([("reed-solomon-simd", by_transform(&share, made))])
            {
                println!("{mode:8}{batch_bytes:9}  {name:22}{encode:11.2}{decode:11.2}");
            }
        }
    }
}

/// Each of `outputs` is a weighted sum of three inputs.
fn by_matrix(kernel: MultiplyAdd, share: &[u8], outputs: usize) -> f64 {
    let inputs = [(); 3].map(|()| share.to_vec());
    let mut outputs = vec![share.to_vec(); outputs];
    micros(|| {
        for output in &mut outputs {
            output.fill(0);
            (2..).zip(&inputs).for_each(|(weight, input)| kernel(weight, input, black_box(output)));
        }
    })
}

/// The coder and its buffers are reused, as its documentation advises.
fn by_transform(share: &[u8], made: usize) -> [f64; 2] {
    let mut encoder = ReedSolomonEncoder::new(3, made, share.len()).unwrap();
    let mut decoder = ReedSolomonDecoder::new(3, made, share.len()).unwrap();
    let encode = micros(|| {
        (0..3).for_each(|_| encoder.add_original_shard(share).unwrap());
        black_box(encoder.encode().unwrap());
    });
    let decode = micros(|| {
        (0..3).for_each(|index| decoder.add_recovery_shard(index, share).unwrap());
        black_box(decoder.decode().unwrap());
    });
    [encode, decode]
}
