//! Finding the next few calls in the archive, without going through all that it has.

use std::sync::Arc;

use object_store::Result;
use object_store::list::PaginatedListOptions;
use object_store::path::Path;
use panorelay_proto::call::CallName;

use super::{Archive, Bucket};

impl Archive {
    /// The first `most` calls that have a folder under `kind` and come after one, in any order. Calls
    /// that have none may be among them.
    pub(super) async fn first_calls(
        &self,
        kind: &'static str,
        after: Option<CallName>,
        most: usize,
    ) -> Result<Vec<CallName>> {
        let after = after.map(String::from).unwrap_or_default();
        let names = match &self.bucket {
            Some((bucket, root)) => {
                self.first_names(bucket, root.clone().join(kind), &after, most).await?
            }
            None => names_of(&self.folders(kind.into()).await?).collect(),
        };
        let later = names.iter().filter(|&name| *name > after);
        let mut calls = Vec::from_iter(later.filter_map(|name| name.parse().ok()));
        if calls.len() > most {
            calls.select_nth_unstable(most);
            calls.truncate(most);
        }
        Ok(calls)
    }

    /// Enough names of folders under `prefix` to include those of the first `most` calls after one.
    async fn first_names(
        &self,
        bucket: &Arc<dyn Bucket>,
        prefix: Path,
        after: &str,
        most: usize,
    ) -> Result<Vec<String>> {
        let offset = (!after.is_empty()).then(|| format!("{prefix}/{after}"));
        let mut options =
            PaginatedListOptions { offset, delimiter: Some("/".into()), ..<_>::default() };
        let mut names = Vec::<String>::new();
        loop {
            let (bucket, prefix, asked) = (bucket.clone(), format!("{prefix}/"), options.clone());
            let page = self
                .promptly(async move { bucket.list_paginated(Some(&prefix), asked).await })
                .await?;
            let is_wanted =
                |name: &String| name.as_str() > after && name.parse::<CallName>().is_ok();
            names.extend(names_of(&page.result.common_prefixes).filter(is_wanted));
            options.page_token = page.page_token;
            // A store that lists in no order has to be gone through to its end.
            let has_enough = names.len() >= most && names.is_sorted_by_key(|it| format!("{it}/"));
            if has_enough || options.page_token.is_none() {
                break;
            }
        }
        // A bucket lists `hall-2/` before `hall/`, which may therefore be still to come.
        let last =
            names.last().cloned().filter(|_| options.page_token.is_some()).unwrap_or_default();
        names.extend(last.match_indices('-').map(|(at, _)| last[..at].to_owned()));
        Ok(names)
    }
}

fn names_of(folders: &[Path]) -> impl Iterator<Item = String> {
    folders.iter().filter_map(Path::filename).map(String::from)
}
