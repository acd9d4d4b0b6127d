//! The WebAssembly module of a device in a browser's worker. It answers the requests of the HTTP API, which
//! `browser/src/worker.js` passes to it.

#![cfg(not(unix))]

use std::rc::Rc;

use axum::Router;
use axum::body::{Body, BodyDataStream};
use axum::http::{Request, header};
use futures_util::StreamExt;
use futures_util::lock::Mutex;
use futures_util::stream::{AbortHandle, Abortable, abortable};
use tangle_api::BrowserApi;
use tangle_device::FilePool;
use tower_service::Service;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
pub struct Host(BrowserApi);

#[wasm_bindgen]
impl Host {
    /// Opens the device in `pool`, if it has one. `resolve_url` gives the WebSocket URL of a `HOST:PORT`.
    pub async fn open(pool: FilePool, resolve_url: js_sys::Function, is_online: bool) -> Result<Self, JsError> {
        console_error_panic_hook::set_once();
        tangle_net::set_url_resolver(move |address| {
            resolve_url.call1(&JsValue::NULL, &address.into()).ok()?.as_string()
        });
        tangle_device::mount_file_pool(pool)?;
        Ok(Self(BrowserApi::open(is_online).await?))
    }

    #[wasm_bindgen(js_name = setBackground)]
    pub async fn set_background(&self, is_background: bool) -> Result<(), JsError> {
        match self.0.get_device() {
            Some(device) => Ok(device.set_background(is_background).await?),
            None => Ok(()),
        }
    }

    #[wasm_bindgen(js_name = isOnline)]
    pub async fn is_online(&self) -> Result<bool, JsError> {
        match self.0.get_device() {
            Some(device) => Ok(device.get_status().await?.is_online),
            None => Ok(true),
        }
    }

    /// `headers` has names and values in turn.
    #[wasm_bindgen(js_name = handleRequest)]
    pub async fn handle_request(
        &self,
        method: &str,
        path: &str,
        headers: Vec<String>,
        body: Vec<u8>,
    ) -> Result<HostResponse, JsError> {
        let request = Request::builder().method(method).uri(path);
        let request = headers.as_chunks().0.iter().fold(request, |request, [name, value]| request.header(name, value));
        // An app's token comes first, and so takes precedence.
        let request = request.header(header::AUTHORIZATION, format!("Bearer {}", BrowserApi::TOKEN));
        let (parts, body) =
            Router::call(&mut self.0.get_router(path), request.body(Body::from(body))?).await?.into_parts();
        let content_type = parts.headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let (body, abort_handle) = abortable(body.into_data_stream());
        Ok(HostResponse {
            status: parts.status.as_u16(),
            content_type: content_type.unwrap_or_default().to_owned(),
            body: Rc::new(Mutex::new(body)),
            abort_handle,
        })
    }
}

#[wasm_bindgen]
pub struct HostResponse {
    #[wasm_bindgen(readonly)]
    pub status: u16,
    #[wasm_bindgen(readonly, getter_with_clone, js_name = contentType)]
    pub content_type: String,
    body: Rc<Mutex<Abortable<BodyDataStream>>>,
    abort_handle: AbortHandle,
}

#[wasm_bindgen]
impl HostResponse {
    /// Returns `undefined` at the end of the body.
    #[wasm_bindgen(js_name = readChunk, unchecked_return_type = "Promise<Uint8Array | undefined>")]
    pub fn read_chunk(&self) -> js_sys::Promise {
        let body = self.body.clone();
        wasm_bindgen_futures::future_to_promise(async move {
            let chunk = body.lock().await.next().await.transpose().map_err(JsError::from)?;
            Ok(chunk.map(|chunk| js_sys::Uint8Array::from(&chunk[..])).into())
        })
    }

    /// Ends the body, also for a read that is waiting.
    pub fn cancel(self) {
        self.abort_handle.abort();
    }
}
