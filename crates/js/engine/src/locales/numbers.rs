//! Rounding of decimal numbers.

use fixed_decimal::{
    Decimal, RoundingIncrement, SignedRoundingMode as Signed, UnsignedRoundingMode as Unsigned,
};

use crate::values::{Result, export};

export!(round_decimal(digits, shift, position, increment, mode));

/// Rounds `digits` times ten to the power of `shift`, to a multiple of `increment` times ten to the
/// power of `position`. The result has no sign, and no zero that it can do without.
fn round_decimal(
    digits: String,
    shift: i16,
    position: i16,
    increment: u16,
    mode: String,
) -> Result<String> {
    let mode = match &*mode {
        "ceil" => Signed::Ceil,
        "floor" => Signed::Floor,
        "halfCeil" => Signed::HalfCeil,
        "halfFloor" => Signed::HalfFloor,
        "expand" => Signed::Unsigned(Unsigned::Expand),
        "trunc" => Signed::Unsigned(Unsigned::Trunc),
        "halfTrunc" => Signed::Unsigned(Unsigned::HalfTrunc),
        "halfEven" => Signed::Unsigned(Unsigned::HalfEven),
        _ => Signed::Unsigned(Unsigned::HalfExpand),
    };
    let zeros = (1..4).take_while(|it| increment.is_multiple_of(10u16.pow(*it))).count();
    let multiples = match increment / 10u16.pow(zeros as u32) {
        2 => RoundingIncrement::MultiplesOf2,
        5 => RoundingIncrement::MultiplesOf5,
        25 => RoundingIncrement::MultiplesOf25,
        _ => RoundingIncrement::MultiplesOf1,
    };
    let mut number = digits.parse::<Decimal>()?;
    number.multiply_pow10(shift);
    number.round_with_mode_and_increment(position + zeros as i16, mode, multiples);
    Ok(number.absolute.trimmed_start().trimmed_end().to_string())
}
