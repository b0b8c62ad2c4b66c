//! Records from a peer with another engine. Their native code is of no use here, but each holds what
//! it was compiled from.

use anyhow::ensure;
use futures_util::future::try_join_all;
use torpor_cell::artifact::fingerprint;
use torpor_packs::Record;

use super::CodeService;

impl CodeService {
    /// Compiles and stores those of the records that are for another engine, and returns the others.
    pub(super) async fn without_foreign(
        &self,
        records: Vec<Record>,
    ) -> anyhow::Result<Vec<Record>> {
        let is_foreign = |it: &Record| it.header().engine.is_some_and(|it| it != fingerprint());
        let (foreign, usable): (Vec<_>, _) = records.into_iter().partition(is_foreign);
        try_join_all(foreign.into_iter().map(|record| self.compile_from(record))).await?;
        Ok(usable)
    }

    /// Gives this node usable code in place of a record that needs no other.
    pub(super) async fn compile_from(&self, record: Record) -> anyhow::Result<()> {
        let (name, is_engine) = (record.name(), record.header().shared);
        let source = self.pool.run(move || record.rest()).await?;
        let is_here = async || {
            let files = self.files.clone();
            self.pool.run(move || files.claim(name)).await
        };
        if is_engine {
            self.obtain_engine(None, name, source).await?;
            ensure!(is_here().await, "this build cannot compile its engine");
            return Ok(());
        }
        // A push and a repair can bring the same component at once.
        let turn = self.sharing.turn(name);
        let _alone = turn.lock().await;
        if !is_here().await {
            self.store(vec![self.build(None, name, source).await?]).await?;
        }
        Ok(())
    }
}
