//! Gives the web page its token. The URL that opens a browser shows in process lists and in the browser's history, so
//! it holds a single-use code in place of the token.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use axum::Json;
use axum::extract::State;

use crate::error::{ApiError, ApiResult};
use crate::extract::JsonBody;
use crate::generate_token;
use crate::limits::WEB_LOGIN_LIFETIME;
use crate::server::ApiState;
use crate::types::*;

/// The hashes of the unused codes, with their creation times.
#[derive(Clone, Default)]
pub struct LoginCodes(Arc<Mutex<Vec<(blake3::Hash, Instant)>>>);

impl LoginCodes {
    fn lock_unexpired(&self) -> MutexGuard<'_, Vec<(blake3::Hash, Instant)>> {
        let mut codes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        codes.retain(|(_, created_at)| created_at.elapsed() < WEB_LOGIN_LIFETIME);
        codes
    }
}

/// Returns a single-use address of the web page.
#[utoipa::path(post, path = "/v1/web-logins", responses((status = 200, body = WebLogin)))]
pub async fn create_web_login(State(state): State<ApiState>) -> Json<WebLogin> {
    let code = generate_token();
    state.login_codes.lock_unexpired().push((blake3::hash(code.as_bytes()), Instant::now()));
    Json(WebLogin { path: format!("/#login={code}"), expires_in_s: WEB_LOGIN_LIFETIME.as_secs() })
}

/// Exchanges the code of a web login for the device's token.
#[utoipa::path(
    post,
    path = "/v1/web-logins/redemptions",
    request_body = WebLoginRedemption,
    security(()),
    responses((status = 200, body = TokenResponse))
)]
pub async fn redeem_web_login(
    State(state): State<ApiState>,
    JsonBody(request): JsonBody<WebLoginRedemption>,
) -> ApiResult<Json<TokenResponse>> {
    let code_hash = blake3::hash(request.code.as_bytes());
    let mut codes = state.login_codes.lock_unexpired();
    let index = codes.iter().position(|(hash, _)| *hash == code_hash).ok_or_else(|| {
        ApiError::forbidden("the login code is used, expired or wrong").with_hint("run `tangle web` again")
    })?;
    codes.swap_remove(index);
    Ok(Json(TokenResponse { token: state.token.to_string() }))
}

/// Returns the key with which an open page recognizes the daemon, and decrypts its token after a restart.
#[utoipa::path(get, path = "/v1/web-logins/renewal-key", responses((status = 200, body = RenewalKey)))]
pub async fn get_renewal_key(State(state): State<ApiState>) -> Json<RenewalKey> {
    Json(RenewalKey { key: state.renewal_key.to_vec() })
}

/// The response of `GET /v1/web-logins/renewal-key`.
#[derive(serde::Serialize, utoipa::ToSchema)]
pub struct RenewalKey {
    /// The 32 bytes of an AES-256-GCM key.
    key: Vec<u8>,
}

/// Returns a nonce, and then the token under the renewal key with `challenge` as the associated data.
#[cfg(unix)]
pub(crate) async fn encrypt_token(
    State(state): State<ApiState>,
    axum::extract::Path(challenge): axum::extract::Path<String>,
) -> Vec<u8> {
    use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &state.renewal_key).expect("the key has 32 bytes"));
    let (nonce, mut ciphertext) = (rand::random::<[u8; NONCE_LEN]>(), state.token.as_bytes().to_vec());
    key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(challenge), &mut ciphertext)
        .expect("the token is shorter than the cipher's limit");
    [&nonce[..], &ciphertext].concat()
}
