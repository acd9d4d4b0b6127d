//! X25519 for the Noise handshakes, computed on the Edwards form of the curve, for which curve25519-dalek has
//! constant-time vector code.

use curve25519_dalek::MontgomeryPoint;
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
pub(super) struct Resolver(pub KeyPair);

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        let create_slot = || Box::new(KeySlot { static_pair: self.0.clone(), pair: None }) as Box<dyn Dh>;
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
    static_pair: KeyPair,
    pair: Option<KeyPair>,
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
        assert!(secret == *self.static_pair.secret, "only the static key of a handshake is set");
        self.pair = Some(self.static_pair.clone());
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = Zeroizing::new([0; KEY_BYTES]);
        rng.try_fill_bytes(&mut *secret)?;
        self.pair = Some(KeyPair::from_secret(secret));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        self.pair.as_ref().map_or(&[], |pair| pair.public.as_bytes())
    }

    fn privkey(&self) -> &[u8] {
        self.pair.as_ref().map_or(&[], |pair| &*pair.secret)
    }

    /// Refuses a point on the twist, which is no key's public key.
    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let point = public_key.first_chunk().and_then(|bytes| MontgomeryPoint(*bytes).to_edwards(0));
        let (point, pair) = point.zip(self.pair.as_ref()).ok_or(snow::Error::Dh)?;
        output[..KEY_BYTES].copy_from_slice(point.mul_clamped(*pair.secret).to_montgomery().as_bytes());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_secrets_equal_those_of_the_montgomery_ladder() {
        let (secret, mut accepted_count) = ([9; KEY_BYTES], 0);
        let mut slot = Resolver(KeyPair::from_secret(secret.into())).resolve_dh(&DHChoice::Curve25519).unwrap();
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
}
