//! The functions that JavaScript calls. One instance of the module is one viewer.
//!
//! The caller writes a call's bytes where [`reserve`] says. The call returns the length of its
//! outputs, which lie at [`output`] until the next call. Times are in microseconds.

// Exporting a name is unsafe only because it could collide with another symbol. These are the
// module's only exports, and no code here dereferences a pointer.
#![allow(unsafe_code)]

use std::cell::RefCell;

use panorelay_proto::machine::ConnId;
use panorelay_proto::units::Time;

use crate::Session;

/// It is smaller than the standard library's allocator.
#[cfg(target_family = "wasm")]
#[global_allocator]
static ALLOCATOR: talc::wasm::WasmDynamicTalc = talc::wasm::new_wasm_dynamic_allocator();

thread_local! {
    static INPUT: RefCell<Vec<u8>> = RefCell::default();
    static SESSION: RefCell<Session> = RefCell::default();
}

fn call(act: impl FnOnce(&mut Session, &[u8])) -> usize {
    SESSION.with_borrow_mut(|session| {
        session.outbox.clear();
        INPUT.with_borrow(|input| act(session, input));
        session.outbox.bytes().len()
    })
}

/// Where to write the next call's `len` bytes.
#[unsafe(no_mangle)]
extern "C" fn reserve(len: usize) -> *mut u8 {
    INPUT.with_borrow_mut(|input| {
        input.resize(len, 0);
        input.as_mut_ptr()
    })
}

/// Takes the JSON of an [`Input`](crate::boundary::Input).
#[unsafe(no_mangle)]
extern "C" fn on_input(now: f64) -> usize {
    call(|session, json| session.on_json(Time(now as i64), json))
}

/// Takes the next bytes of a connection's reliable stream.
#[unsafe(no_mangle)]
extern "C" fn on_stream(now: f64, conn: u32) -> usize {
    call(|session, bytes| session.on_stream(Time(now as i64), ConnId(conn.into()), bytes))
}

/// Takes a datagram.
#[unsafe(no_mangle)]
extern "C" fn on_datagram(now: f64, conn: u32) -> usize {
    call(|session, bytes| session.on_datagram(Time(now as i64), ConnId(conn.into()), bytes))
}

/// Where the last call's outputs lie.
#[unsafe(no_mangle)]
extern "C" fn output() -> *const u8 {
    SESSION.with_borrow(|session| session.outbox.bytes().as_ptr())
}

/// When the input `wake` is next needed.
#[unsafe(no_mangle)]
extern "C" fn deadline() -> f64 {
    match SESSION.with_borrow(Session::deadline) {
        Time::NEVER => f64::INFINITY,
        Time(at) => at as f64,
    }
}
