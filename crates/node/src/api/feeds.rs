//! `GET /v1/invoices` and `GET /v1/payments`, whose query selects a list, a feed or a label.

use std::{sync::Arc, time::Duration};

use sablewire_api::*;
use sablewire_switch::Switch;
use tokio::time::timeout;

use super::{
    Api, ApiResult,
    openapi::Operation,
    request::{Call, Input, Query, reject_argument, validate_page_limit},
};
use crate::driver::{DriverHandle, FeedEnds};

pub enum InvoiceSelection {
    List(ListQuery<InvoiceStatus>),
    Feed(FeedQuery),
    Label(String),
}

pub enum PaymentSelection {
    List(ListQuery<PaymentStatus>),
    Feed(FeedQuery),
}

fn has_parameter(call: &Call, name: &str) -> bool {
    form_urlencoded::parse(call.request.uri().query().unwrap_or_default().as_bytes()).any(|(key, _)| key == name)
}

async fn extract_feed_query(call: &mut Call) -> ApiResult<FeedQuery> {
    let Query::<FeedQuery>(query) = Query::extract(call).await?;
    validate_page_limit(query.limit)?;
    if query.settle_index.is_some() && query.result_index.is_some() {
        return Err(reject_argument("settle_index is only for invoices, and result_index only for payments"));
    }
    if query.wait {
        call.require_wait_permit()?;
    }
    Ok(query)
}

impl Input for InvoiceSelection {
    const HAS_QUERY: bool = true;

    async fn extract(call: &mut Call) -> ApiResult<Self> {
        Ok(if has_parameter(call, "settle_index") {
            Self::Feed(extract_feed_query(call).await?)
        } else if has_parameter(call, "label") {
            Self::Label(Query::<LabelQuery>::extract(call).await?.0.label)
        } else {
            Self::List(Query::extract(call).await?.0)
        })
    }

    fn describe(operation: &mut Operation) {
        Query::<ListQuery<InvoiceStatus>>::describe(operation);
        Query::<LabelQuery>::describe(operation);
        operation.add_query_parameters_except::<FeedQuery>(&["limit", "result_index"]);
    }
}

impl Input for PaymentSelection {
    const HAS_QUERY: bool = true;

    async fn extract(call: &mut Call) -> ApiResult<Self> {
        Ok(if has_parameter(call, "result_index") {
            Self::Feed(extract_feed_query(call).await?)
        } else {
            Self::List(Query::extract(call).await?.0)
        })
    }

    fn describe(operation: &mut Operation) {
        Query::<ListQuery<PaymentStatus>>::describe(operation);
        operation.add_query_parameters_except::<FeedQuery>(&["limit", "settle_index"]);
    }
}

impl Api {
    pub(super) async fn select_invoices(&self, selection: InvoiceSelection) -> ApiResult<Page<InvoiceView>> {
        match selection {
            InvoiceSelection::List(query) => self.list_invoices(query).await,
            InvoiceSelection::Label(label) => self.list_invoices_by_label(label).await,
            InvoiceSelection::Feed(query) => {
                self.read_feed(query, |ends| ends.next_settle_index, Switch::read_settlements).await
            }
        }
    }

    pub(super) async fn select_payments(&self, selection: PaymentSelection) -> ApiResult<Page<PaymentView>> {
        match selection {
            PaymentSelection::List(query) => self.list_payments(query).await,
            PaymentSelection::Feed(query) => {
                self.read_feed(query, |ends| ends.next_result_index, Switch::read_payment_results).await
            }
        }
    }

    async fn read_feed<T: Send + 'static>(
        &self,
        query: FeedQuery,
        get_end: fn(&FeedEnds) -> u64,
        read_page: fn(&Switch, u64, usize) -> Page<T>,
    ) -> ApiResult<Page<T>> {
        let (start_index, limit) = (query.settle_index.or(query.result_index).unwrap_or_default(), query.limit);
        let mut ends = DriverHandle::receive_reply(self.driver.watch_feed_ends().await).await?;
        if query.wait {
            let new_entry = ends.wait_for(|ends| get_end(ends) > start_index);
            if timeout(Duration::from_millis(query.timeout_ms.into()), new_entry).await.is_err() {
                return Ok(Page { items: Vec::new(), next_index: Some(start_index), warnings: Vec::new() });
            }
        }
        let available_count = get_end(&ends.borrow()).saturating_sub(start_index);
        let mut page = if query.wait && available_count < limit as u64 {
            // A consumer that is up to date must not add a write to each payment.
            let permit = Arc::clone(&self.feed_permits).acquire_owned().await.expect("the semaphore is never closed");
            let read = move |switch: &Switch| (read_page(switch, start_index, limit), permit);
            DriverHandle::receive_reply(self.driver.enqueue_passive_read(read).await).await?.0
        } else {
            self.scan_driver(move |driver| Ok(read_page(&driver.switch, start_index, limit))).await?
        };
        page.next_index.take_if(|index| !query.wait && *index >= get_end(&ends.borrow()));
        Ok(page)
    }
}
