;; Gives the Rust test guest its random numbers from a memory of its own, always the same ones.
(component
  (core module $dice
    (memory 1)
    (data (i32.const 8) "\ef\cd\ab\89\67\45\23\01")
    (func (export "roll") (result i64) (i64.load (i32.const 8))))
  (core instance $dice (instantiate $dice))
  (func $roll (result u64) (canon lift (core func $dice "roll")))
  (instance $random (export "get-random-u64" (func $roll)))
  (export "wasi:random/random@0.2.12" (instance $random)))
