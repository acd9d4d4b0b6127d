//! X25519 for the Noise handshakes, computed on the Edwards form of the curve, for which curve25519-dalek has
//! constant-time vector code. Each conversion between the forms takes a fifth as long as a multiplication, so the
//! exchanges of one handshake share them.

use std::sync::{Arc, Mutex, PoisonError};

use curve25519_dalek::{EdwardsPoint, MontgomeryPoint};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use zeroize::Zeroizing;

const KEY_BYTES: usize = 32;

#[derive(Clone)]
pub(super) struct KeyPair {
    pub secret: Zeroizing<[u8; KEY_BYTES]>,
    public: MontgomeryPoint,
}

impl KeyPair {
    pub fn from_secret(secret: Zeroizing<[u8; KEY_BYTES]>) -> Self {
        Self { public: MontgomeryPoint::mul_base_clamped(*secret), secret }
    }
}

/// Gives each handshake a copy of the static key pair, so that none computes its public key again.
pub(super) struct Resolver(Arc<HandshakeKeys>);

struct HandshakeKeys {
    static_pair: KeyPair,
    /// The peer's keys that have been used so far, which are at most two, in both forms.
    peer_keys: Mutex<Vec<([u8; KEY_BYTES], EdwardsPoint)>>,
}

impl Resolver {
    pub fn new(static_pair: KeyPair) -> Self {
        Self(Arc::new(HandshakeKeys { static_pair, peer_keys: Mutex::new(Vec::with_capacity(2)) }))
    }
}

impl HandshakeKeys {
    /// Returns `None` for a point on the twist, which is no key's public key.
    fn convert_peer_key(&self, key: &[u8; KEY_BYTES]) -> Option<EdwardsPoint> {
        let mut peer_keys = self.peer_keys.lock().unwrap_or_else(PoisonError::into_inner);
        let known_point = peer_keys.iter().find(|(other, _)| other == key).map(|(_, point)| *point);
        known_point.or_else(|| MontgomeryPoint(*key).to_edwards(0).inspect(|point| peer_keys.push((*key, *point))))
    }
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        let create_slot =
            || Box::new(KeySlot { keys: self.0.clone(), pair: None, shared_secrets: Vec::new() }) as Box<dyn Dh>;
        (*choice == DHChoice::Curve25519).then(create_slot)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

/// A handshake's static or ephemeral key.
struct KeySlot {
    keys: Arc<HandshakeKeys>,
    pair: Option<KeyPair>,
    /// With each of the peer's keys that had been used when `pair` was generated.
    shared_secrets: Vec<([u8; KEY_BYTES], Zeroizing<MontgomeryPoint>)>,
}

impl Dh for KeySlot {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, secret: &[u8]) {
        assert!(secret == *self.keys.static_pair.secret, "only the static key of a handshake is set");
        self.pair = Some(self.keys.static_pair.clone());
    }

    /// An IK server needs both secrets next, and one inversion converts them together with the public key.
    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = Zeroizing::new([0; KEY_BYTES]);
        rng.try_fill_bytes(&mut *secret)?;
        let peer_keys = self.keys.peer_keys.lock().unwrap_or_else(PoisonError::into_inner);
        let mut products = Zeroizing::new(Vec::with_capacity(1 + peer_keys.len()));
        products.push(EdwardsPoint::mul_base_clamped(*secret));
        products.extend(peer_keys.iter().map(|(_, point)| point.mul_clamped(*secret)));
        let products = Zeroizing::new(EdwardsPoint::to_montgomery_batch(&products));
        self.shared_secrets =
            peer_keys.iter().zip(&products[1..]).map(|((key, _), product)| (*key, Zeroizing::new(*product))).collect();
        self.pair = Some(KeyPair { secret, public: products[0] });
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        self.pair.as_ref().map_or(&[], |pair| pair.public.as_bytes())
    }

    fn privkey(&self) -> &[u8] {
        self.pair.as_ref().map_or(&[], |pair| &*pair.secret)
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let (key, pair) = public_key.first_chunk().zip(self.pair.as_ref()).ok_or(snow::Error::Dh)?;
        let secret = match self.shared_secrets.iter().find(|(other, _)| other == key) {
            Some((_, secret)) => **secret,
            None => self.keys.convert_peer_key(key).ok_or(snow::Error::Dh)?.mul_clamped(*pair.secret).to_montgomery(),
        };
        output[..KEY_BYTES].copy_from_slice(secret.as_bytes());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_secrets_equal_those_of_the_montgomery_ladder() {
        let (secret, mut accepted_count) = ([9; KEY_BYTES], 0);
        let mut slot = Resolver::new(KeyPair::from_secret(secret.into())).resolve_dh(&DHChoice::Curve25519).unwrap();
        slot.set(&secret);
        for seed in 0..64 {
            let (point, mut output) = (MontgomeryPoint(blake3::hash(&[seed]).into()), [0; KEY_BYTES]);
            if slot.dh(point.as_bytes(), &mut output).is_ok() {
                assert_eq!(output, point.mul_clamped(secret).0);
                accepted_count += 1;
            }
        }
        assert!((16..48).contains(&accepted_count), "{accepted_count} of 64 random points are on the curve");
    }

    #[test]
    fn a_key_that_is_generated_after_the_peers_keys_has_the_results_of_the_ladder_even_beside_a_small_order_point() {
        let [first_key, second_key] = [1, 2].map(|byte| MontgomeryPoint::mul_base_clamped([byte; KEY_BYTES]));
        let small_order_keys = curve25519_dalek::constants::EIGHT_TORSION.map(|point| point.to_montgomery());
        for other_key in small_order_keys.into_iter().chain([first_key, second_key]) {
            let (secret, mut output) = ([9; KEY_BYTES], [0; KEY_BYTES]);
            let resolver = Resolver::new(KeyPair::from_secret(secret.into()));
            let [mut static_slot, mut slot] = [(); 2].map(|()| resolver.resolve_dh(&DHChoice::Curve25519).unwrap());
            static_slot.set(&secret);
            [other_key, first_key].iter().for_each(|key| static_slot.dh(key.as_bytes(), &mut output).unwrap());
            slot.generate(&mut *resolver.resolve_rng().unwrap()).unwrap();
            let secret = *slot.privkey().first_chunk().unwrap();
            assert_eq!(slot.pubkey(), MontgomeryPoint::mul_base_clamped(secret).as_bytes());
            for key in [other_key, first_key, second_key] {
                slot.dh(key.as_bytes(), &mut output).unwrap();
                assert_eq!(output, key.mul_clamped(secret).0);
            }
        }
    }
}
