//! The requests for a service's key-value data. Each takes the path of a store.

use ::http::Method;
use bytes::Bytes;
use serde_json::json;
use torpor_model::key_value::{BatchAnswer, Entry};

use super::{Ask, Client, HARMLESS, escape};

impl Client {
    pub async fn value(&self, store: &str, key: &str) -> anyhow::Result<Bytes> {
        Ok(self.send(Ask::new(Method::GET, key_path(store, key))).await?.into_body())
    }

    pub async fn set_entries(&self, store: &str, items: &[Entry]) -> anyhow::Result<()> {
        let ask = Ask::new(Method::POST, format!("{store}/entries"));
        let ask = ask.with_body("application/json", json!({ "items": items }).to_string());
        self.send(ask.changing(HARMLESS)).await?;
        Ok(())
    }

    pub async fn write_batch(&self, store: &str, json: &str) -> anyhow::Result<BatchAnswer> {
        let ask = Ask::new(Method::POST, format!("{store}/batch"));
        let ask = ask.with_body("application/json", json.to_owned());
        let advice = "Read its keys with `torpor kv get` to find out.";
        Ok(serde_json::from_slice(self.send(ask.changing(advice)).await?.body())?)
    }

    pub async fn delete_key(&self, store: &str, key: &str) -> anyhow::Result<()> {
        self.send(Ask::new(Method::DELETE, key_path(store, key)).changing(HARMLESS)).await?;
        Ok(())
    }
}

fn key_path(store: &str, key: &str) -> String {
    format!("{store}/keys/{}", escape(key))
}
