//! Lagrange interpolation over GF(2^8), for many polynomials at once. Shamir's scheme and
//! Reed-Solomon coding, forwards and backwards, are all this one operation.

use fec_rs::galois::{div, mul, mul_slice, mul_slice_xor};

/// Output is summed in blocks that stay in the processor's first cache while each point is added.
const BLOCK_BYTES: usize = 8 << 10;

/// An x, and each polynomial's value there.
pub type Point<'a> = (u8, &'a [u8]);

/// Appends to `out` the value at `x` of each polynomial through `points`, which must differ in
/// their x and agree in their length.
pub fn interpolate(points: &[Point], x: u8, out: &mut Vec<u8>) {
    if let Some((_, values)) = points.iter().find(|(known, _)| *known == x) {
        return out.extend_from_slice(values);
    }
    let weights = weights(points.iter().map(|&(known, _)| known), x);
    add_up(&weights, points.iter().map(|&(_, values)| values), out);
}

/// What the values at each of `known` count for at `x`. They must differ from each other.
pub fn weights(known: impl Iterator<Item = u8> + Clone, x: u8) -> Vec<u8> {
    known.clone().map(|own| weight(known.clone(), own, x)).collect()
}

/// Appends the sum of `terms`, each times its weight. They must agree in their length.
pub fn add_up<'a>(
    weights: &[u8],
    terms: impl Iterator<Item = &'a [u8]> + Clone,
    out: &mut Vec<u8>,
) {
    let length = terms.clone().next().map_or(0, <[u8]>::len);
    for from in (0..length).step_by(BLOCK_BYTES) {
        let (block, start) = (from..length.min(from + BLOCK_BYTES), out.len());
        out.resize(start + block.len(), 0);
        for (position, (&weight, values)) in weights.iter().zip(terms.clone()).enumerate() {
            let multiply = if position == 0 { mul_slice } else { mul_slice_xor };
            multiply(weight, &values[block.clone()], &mut out[start..]);
        }
    }
}

/// The value at `x` of the polynomial that is 1 at `known` and 0 at the other points.
fn weight(all: impl Iterator<Item = u8>, known: u8, x: u8) -> u8 {
    // In this field, subtraction is exclusive or.
    let others = all.filter(|&other| other != known);
    others.fold(1, |product, other| mul(product, div(x ^ other, known ^ other)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The library picks its instructions by processor, and shares must not depend on which.
    #[test]
    fn this_processor_multiplies_as_the_field_is_defined() {
        let by_definition = |a: u8, b: u8| {
            (0..8)
                .rev()
                .fold(0_u8, |sum, bit| (sum << 1) ^ ((sum >> 7) * 0x1d) ^ (((b >> bit) & 1) * a))
        };
        // An odd length reaches the code for what is left after the last whole vector.
        let values: Vec<u8> = (0..=255).chain(0..63).collect();
        for a in 0..=255 {
            let mut sums = vec![0x5a; values.len()];
            mul_slice_xor(a, &values, &mut sums);
            assert!(values.iter().zip(&sums).all(|(&b, &sum)| sum == 0x5a ^ by_definition(a, b)));
            mul_slice(a, &values, &mut sums);
            assert!(values.iter().zip(sums).all(|(&b, product)| product == by_definition(a, b)));
        }
    }
}
