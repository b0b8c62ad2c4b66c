//! What drivers need of the gate. Its rate of forwarded calls is in `call/entry/gate/`.

mod door;

pub use self::door::Door;
