//! Handlers for the books. They read the files on blocking threads.

use std::{io, sync::Arc};

use sablewire_api::{Movement, MovementQuery, Page, escape_formula, format_date};
use sablewire_http::ndjson::RETENTION_HEADER;
use sablewire_switch::MovementReader;
use tokio::task;

use super::{
    Api, ApiResult,
    downloads::{DownloadClient, WriteChunk},
    history::convert_internal_error,
    request::validate_page_limit,
    response::Response,
};
use crate::history::Omissions;

/// The time as a date, and the fields of a `Movement`.
const HEADER: &str = "time,index,time_ms,kind,amount_msat,balance_msat,success_fee_msat,upfront_fee_msat,\
                      channel_change_msat,scid,node_id,payment_hash,reference\n";
const CHUNK_ROW_COUNT: usize = 2048;

fn export_csv(reader: &MovementReader, query: &MovementQuery, write_chunk: &WriteChunk) -> io::Result<Omissions> {
    write_chunk(HEADER.into())?;
    let mut movements = reader.list_movements(query).peekable();
    while movements.peek().is_some() {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
        for movement in movements.by_ref().take(CHUNK_ROW_COUNT) {
            let reference = movement.reference.as_deref().map(|text| escape_formula(text).into_owned());
            writer.serialize((format_date(movement.time_ms), Movement { reference, ..movement }))?;
        }
        write_chunk(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)?;
    }
    Ok(Vec::from_iter(reader.list_damage()).into())
}

impl Api {
    async fn open_movement_reader(&self) -> ApiResult<MovementReader> {
        let call = self.scan_driver(|driver| {
            driver.switch.book_recent_fees();
            Ok(driver.switch.create_movement_reader())
        });
        call.await
    }

    pub(super) async fn list_movements(&self, query: MovementQuery) -> ApiResult<Page<Movement>> {
        validate_page_limit(query.limit)?;
        let permit = Arc::clone(&self.history_permits).acquire_owned().await.map_err(convert_internal_error)?;
        let reader = self.open_movement_reader().await?;
        // The task outlives a client that disconnects.
        let task = task::spawn_blocking(move || (reader.read_page(&query), permit));
        Ok(task.await.map_err(convert_internal_error)?.0)
    }

    pub(super) async fn export_movements(&self, query: MovementQuery, client: DownloadClient) -> ApiResult<Response> {
        let download = Self::reserve_download(&self.export_permits, client.accepts_trailers)?;
        let reader = Arc::new(self.open_movement_reader().await?);
        let notice = reader.describe_retention(&query);
        let mut response = self
            .serve_download(client.version, download, "text/csv; charset=utf-8", move |_, write_chunk| {
                export_csv(&reader, &query, write_chunk)
            })
            .await?;
        if let Some(notice) = notice {
            response.headers_mut().insert(RETENTION_HEADER, notice.parse().expect("a notice is ASCII"));
        }
        Ok(response)
    }
}
