//! Local time, which WASI's C library lacks: it takes every zone for UTC.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{CString, c_char, c_int};
use std::fs;
use std::path::Path;
use std::ptr::null_mut;

use pyo3::exceptions::PyValueError;
use pyo3::ffi;
use pyo3::prelude::*;
use tz::{LocalTimeType, TimeZone, TimeZoneSettings};

const ZONES: &str = "/usr/share/zoneinfo";
const DAY: i64 = 86_400;
const WEEK: i64 = 7 * DAY;
/// How far `mktime` looks for an offset of the kind that it was asked for.
const WEEKS_MAX: i64 = 380;
const EINVAL: c_int = 28;

/// C's `struct tm`.
#[repr(C)]
struct Fields {
    calendar: [c_int; 8],
    is_dst: c_int,
    offset: c_int,
    abbreviation: *const c_char,
    nanoseconds: c_int,
}

enum Zone {
    Utc,
    /// This function sets it.
    Unknown(Py<PyAny>),
    Known(TimeZone),
}

thread_local! {
    static ZONE: RefCell<Zone> = const { RefCell::new(Zone::Utc) };
    /// C code may keep a pointer to one for good.
    static ABBREVIATIONS: RefCell<BTreeSet<CString>> = const { RefCell::new(BTreeSet::new()) };
}

unsafe extern "C" {
    fn gmtime_r(time: &i64, fields: &mut Fields) -> *mut Fields;
    fn timegm(fields: &mut Fields) -> i64;
    safe fn __errno_location() -> *mut c_int;
}

/// It takes what the variable `TZ` does.
#[pyfunction]
pub fn set_zone(name: &str) -> PyResult<()> {
    // The crate searches its folders only on Unix.
    let settings = TimeZoneSettings::new(&[], |name| Ok(fs::read(Path::new(ZONES).join(name))?));
    let unknown = |_| PyValueError::new_err(format!("TZ is {name:?}, which is no time zone"));
    ZONE.set(match name {
        "" | "UTC" | ":/etc/localtime" => Zone::Utc,
        _ => Zone::Known(settings.parse_posix_tz(name).map_err(unknown)?),
    });
    Ok(())
}

#[pyfunction]
pub fn set_zone_when_needed(setter: Py<PyAny>) {
    ZONE.set(Zone::Unknown(setter));
}

fn in_zone(time: i64) -> Option<LocalTimeType> {
    if ZONE.with_borrow(|it| matches!(it, Zone::Unknown(_))) {
        // SAFETY: the interpreter runs. SQLite calls this while detached, which pyo3 cannot know.
        let state = unsafe { ffi::PyGILState_Ensure() };
        Python::attach(|py| {
            let setter = ZONE.with_borrow(|zone| match zone {
                Zone::Unknown(setter) => setter.clone_ref(py),
                _ => unreachable!("there is one thread"),
            });
            // C can only give a number, so the log has the cause.
            _ = setter.call0(py).map_err(|error| error.display(py));
        });
        // SAFETY: it is the state from above.
        unsafe { ffi::PyGILState_Release(state) };
    }
    let found = ZONE.with_borrow(|zone| match zone {
        Zone::Utc => LocalTimeType::new(0, false, Some(b"UTC")).ok(),
        Zone::Unknown(_) => None,
        Zone::Known(zone) => zone.find_local_time_type(time).ok().copied(),
    });
    if found.is_none() {
        // SAFETY: it is the C library's own variable.
        unsafe { *__errno_location() = EINVAL };
    }
    found
}

#[unsafe(export_name = "__wrap_localtime_r")]
extern "C" fn localtime_r(time: &i64, fields: &mut Fields) -> *mut Fields {
    let Some(kind) = in_zone(*time) else { return null_mut() };
    // SAFETY: it only fills the fields.
    if unsafe { gmtime_r(&time.saturating_add(kind.ut_offset().into()), fields) }.is_null() {
        return null_mut();
    }
    let name = CString::new(kind.time_zone_designation()).unwrap_or_default();
    fields.abbreviation = ABBREVIATIONS.with_borrow_mut(|all| {
        all.insert(name.clone());
        all.get(&name).expect("it was put there").as_ptr()
    });
    (fields.is_dst, fields.offset) = (kind.is_dst().into(), kind.ut_offset());
    fields
}

/// The offset for a clock that shows `wall`, as glibc chooses it. A time that occurs twice is the first,
/// and one that is skipped has the offset from before, unless `is_dst` says otherwise.
fn offset_at(wall: i64, is_dst: Option<bool>) -> Option<i64> {
    let offset = |kind: &LocalTimeType| i64::from(kind.ut_offset());
    let is_wanted = |kind: &LocalTimeType| is_dst.is_none_or(|it| it == kind.is_dst());
    let around = [in_zone(wall - DAY)?, in_zone(wall + DAY)?];
    let valid = || around.iter().filter(|it| in_zone(wall - offset(it)).as_ref() == Some(it));
    let usual = *valid().next().unwrap_or(&around[0]);
    let nearby = (1..WEEKS_MAX).flat_map(|it| [wall - it * WEEK, wall + it * WEEK]);
    let wanted = valid().chain(&around).copied().chain(nearby.filter_map(in_zone)).find(is_wanted);
    let shift = if usual.is_dst() { -3600 } else { 3600 };
    Some(wanted.map_or(offset(&usual) + shift, |it| offset(&it)))
}

#[unsafe(export_name = "__wrap_mktime")]
extern "C" fn mktime(fields: &mut Fields) -> i64 {
    let is_dst = (fields.is_dst >= 0).then_some(fields.is_dst > 0);
    // SAFETY: it only reads and normalizes the fields.
    let wall = unsafe { timegm(&mut Fields { ..*fields }) };
    let time = offset_at(wall, is_dst).map(|it| wall - it);
    time.filter(|it| !localtime_r(it, fields).is_null()).unwrap_or(-1)
}
