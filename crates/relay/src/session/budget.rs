//! A session's part of its viewer's budget.

use std::borrow::Cow;

use panorelay_proto::cache::Cache;
use panorelay_proto::units::Rate;
use panorelay_proto::wire::Report;

use crate::admission::Floor;

pub(crate) struct BudgetShare {
    /// What its part leaves beside the base.
    pub spare: Rate,
    /// Whether that is too little for the low tiles that the floor promises.
    is_under_floor: bool,
}

impl BudgetShare {
    pub fn new() -> Self {
        Self { spare: Rate::UNLIMITED, is_under_floor: false }
    }

    /// The limit for one of so many feeds that share a `budget`. The base is sent whatever the limit.
    pub fn limit(&mut self, (budget, parts): (Rate, u8), floor: Floor, cache: &Cache) -> Rate {
        if budget >= Rate::UNLIMITED {
            *self = Self::new();
            return Rate::UNLIMITED;
        }
        let part = budget * f64::from(parts).recip();
        let least = if floor == Floor::Base { Rate::ZERO } else { floor.reservation(cache) };
        self.spare = (part - cache.base_rate()).max(Rate::ZERO);
        self.is_under_floor = part < least;
        part.max(least)
    }

    /// A report as the feed is to read it. Of all tiles, only the low ones may go beyond a budget.
    pub fn restrict<'a>(&self, report: &'a Report) -> Cow<'a, Report> {
        let mut report = Cow::Borrowed(report);
        if self.is_under_floor {
            let limits = &mut report.to_mut().view.limits;
            (limits.levels, limits.takes_original) = (1, false);
        }
        report
    }
}
