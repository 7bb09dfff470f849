//! Restores lost packets from parity, by Gauss-Jordan elimination.

use std::collections::VecDeque;

use panorelay_proto::wire::{Fec, Media, Parity};

use super::{MAX_GROUP, gf256};

/// How many packet numbers back payloads are kept: a parity's window, and a group for reordering.
const MEMORY: u64 = (Parity::GROUPS as u64 + 1) * (MAX_GROUP as u64 + 1);
/// A parity with more of its packets missing than this follows an outage, and is not worth solving.
const MAX_UNKNOWNS: usize = 8;

/// A sum of missing payloads whose value is known.
#[derive(Debug)]
struct Equation {
    /// Packet numbers and their coefficients. The first is the pivot, which no other equation has.
    terms: Vec<(u64, u8)>,
    sum: Vec<u8>,
}

impl Equation {
    fn coefficient(&self, number: u64) -> Option<u8> {
        self.terms.iter().find(|term| term.0 == number).map(|term| term.1)
    }

    fn add_multiple(&mut self, other: &Self, factor: u8) {
        gf256::add_multiple(&mut self.sum, &other.sum, factor);
        for &(number, coefficient) in &other.terms {
            let product = gf256::multiply(coefficient, factor);
            match self.terms.iter_mut().find(|term| term.0 == number) {
                Some(term) => term.1 ^= product,
                None => self.terms.push((number, product)),
            }
        }
        self.terms.retain(|term| term.1 != 0);
    }

    /// Removes the pivot of `other`, whose coefficient there is 1.
    fn eliminate(&mut self, other: &Self) {
        if let Some(factor) = self.coefficient(other.terms[0].0) {
            self.add_multiple(other, factor);
        }
    }
}

/// The receiving end of forward error correction.
#[derive(Debug, Default)]
pub struct FecDecoder {
    /// The recent payloads, received or restored, by packet number.
    payloads: VecDeque<(u64, Vec<u8>)>,
    /// What parity has said of packets that are still missing, in reduced row echelon form.
    equations: Vec<Equation>,
    /// Whether payloads lack their fragments' bytes, as in the simulator.
    is_hollow: bool,
}

/// The packets that parity has just restored.
#[derive(Debug)]
pub struct Restored {
    payloads: Vec<(u64, Vec<u8>)>,
    is_hollow: bool,
}

impl Restored {
    /// Their fragments as one packet, unless the parity was wrong.
    pub fn media(&self) -> Option<Media<'_>> {
        let mut all = Media::empty(self.payloads.first()?.0);
        for (number, payload) in &self.payloads {
            let media = Media::decode_payload(*number, payload, self.is_hollow).ok()?;
            all.fragments.extend(media.fragments);
        }
        Some(all)
    }
}

impl FecDecoder {
    /// Takes in any packet, and returns the lost ones that it restores, if any.
    pub fn on_media(&mut self, media: &Media<'_>) -> Option<Restored> {
        let equation = match &media.fec {
            Fec::None => return None,
            Fec::Source => self.on_source(media)?,
            Fec::Parity(parity) => {
                self.is_hollow = media.padding > 0;
                self.on_parity(media.number, parity)?
            }
        };
        self.insert(equation);
        let solved = self.equations.extract_if(.., |equation| equation.terms.len() == 1);
        let mut payloads: Vec<_> = solved.map(|it| (it.terms[0].0, it.sum)).collect();
        payloads.retain(|&(number, _)| number != media.number);
        for (number, payload) in &payloads {
            self.remember(*number, payload.clone());
        }
        (!payloads.is_empty()).then_some(Restored { payloads, is_hollow: self.is_hollow })
    }

    /// Keeps a payload. Returns it as an equation if it was overtaken by parity that covers it.
    fn on_source(&mut self, media: &Media<'_>) -> Option<Equation> {
        let oldest = media.number.saturating_sub(MEMORY);
        let expired = self.payloads.pop_front_if(|(number, _)| *number < oldest);
        let mut payload = expired.map(|(_, buffer)| buffer).unwrap_or_default();
        payload.clear();
        media.encode_payload(&mut payload);
        let is_awaited = self.equations.iter().any(|it| it.coefficient(media.number).is_some());
        let equation =
            is_awaited.then(|| Equation { terms: vec![(media.number, 1)], sum: payload.clone() });
        self.remember(media.number, payload);
        equation
    }

    /// Subtracts from a parity the packets that have arrived. None if that is all of them.
    fn on_parity(&mut self, number: u64, parity: &Parity) -> Option<Equation> {
        let oldest = number.saturating_sub(MEMORY);
        self.equations.retain(|equation| equation.terms.iter().all(|term| term.0 >= oldest));
        let (known, terms): (Vec<_>, Vec<_>) =
            window(number, parity)?.into_iter().partition(|term| self.payload(term.0).is_some());
        // The sender counts on a single loss being restored, however many older ones are unsolved.
        let most = MAX_UNKNOWNS.saturating_sub(self.equations.len()).max(1);
        if !(1..=most).contains(&terms.len()) {
            return None;
        }
        let mut sum = parity.sum.clone();
        for (number, coefficient) in known {
            gf256::add_multiple(&mut sum, self.payload(number)?, coefficient);
        }
        Some(Equation { terms, sum })
    }

    fn insert(&mut self, mut equation: Equation) {
        for old in &self.equations {
            equation.eliminate(old);
        }
        let Some(&(_, coefficient)) = equation.terms.first() else { return };
        let mut normalized = Equation { terms: Vec::new(), sum: Vec::new() };
        normalized.add_multiple(&equation, gf256::invert(coefficient));
        for old in &mut self.equations {
            old.eliminate(&normalized);
        }
        self.equations.push(normalized);
    }

    fn payload(&self, number: u64) -> Option<&[u8]> {
        let index = self.payloads.binary_search_by_key(&number, |it| it.0).ok()?;
        Some(&self.payloads[index].1)
    }

    fn remember(&mut self, number: u64, payload: Vec<u8>) {
        if let Err(index) = self.payloads.binary_search_by_key(&number, |it| it.0) {
            self.payloads.insert(index, (number, payload));
        }
        if self.payloads.len() as u64 > MEMORY {
            self.payloads.pop_front();
        }
    }
}

/// The packets that a parity with this number covers, and their coefficients. None if it is invalid.
fn window(mut number: u64, parity: &Parity) -> Option<Vec<(u64, u8)>> {
    if usize::from(parity.power) >= Parity::GROUPS || parity.groups.iter().any(|&it| it > MAX_GROUP)
    {
        return None;
    }
    let (mut terms, mut coefficient) = (Vec::new(), 1);
    for count in parity.groups {
        for _ in 0..count {
            number = number.checked_sub(1)?;
            terms.push((number, coefficient));
            coefficient = gf256::multiply(coefficient, 1 << parity.power);
        }
        // The group before ends with its own parity.
        number = number.saturating_sub(1);
    }
    Some(terms)
}
