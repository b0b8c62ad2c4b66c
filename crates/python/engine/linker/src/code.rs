//! Rewrites a library's function for the linked module.
//!
//! It also makes CPython's guard against deep recursion trip before the machine's stack ends. The guard measures
//! the stack in linear memory, of which a function with only plain locals uses none. So the interpreter would never
//! put off freeing a long chain, nor raise a `RecursionError`. Here each function that asks the guard also takes
//! [`TOLL_BYTES`] of that stack, which bounds the depth.

use anyhow::{Result, bail};
use wasm_encoder::reencode::{Error, Reencode};
use wasm_encoder::{BlockType, Function, ValType};
use wasmparser::{FuncType, FunctionBody, Operator};

/// This leaves room for Python's usual limit of 1,000 levels.
pub const TOLL_BYTES: i32 = 224;
/// A function that calls one of these has asked the guard. The parser counts its own depth.
pub const GUARDS: [&str; 2] = ["_Py_CheckRecursiveCall", "Py_EnterRecursiveCall"];
/// It asks the guard by itself.
pub const DEALLOCATOR: &str = "_Py_Dealloc";
const STACK_POINTER: u32 = 0;

pub struct Rewriter<'a> {
    pub types: &'a [u32],
    pub functions: &'a [u32],
    pub globals: &'a [Option<u32>],
}

impl Reencode for Rewriter<'_> {
    type Error = String;

    fn type_index(&mut self, ty: u32) -> Result<u32, Error<String>> {
        Ok(self.types[ty as usize])
    }

    fn function_index(&mut self, function: u32) -> Result<u32, Error<String>> {
        Ok(self.functions[function as usize])
    }

    fn global_index(&mut self, global: u32) -> Result<u32, Error<String>> {
        match self.globals[global as usize] {
            None => Ok(STACK_POINTER),
            Some(_) => Err(Error::UserError("code sets a global that is no stack pointer".into())),
        }
    }
}

impl Rewriter<'_> {
    pub fn calls_any(&self, body: &FunctionBody, functions: &[u32]) -> Result<bool> {
        for operator in body.get_operators_reader()? {
            if let Operator::Call { function_index } = operator?
                && functions.contains(&self.functions[function_index as usize])
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// With a toll, the old code runs in a block, which its branches to the function's end leave instead.
    pub fn rewrite(&mut self, body: &FunctionBody, ty: &FuncType, pays: bool) -> Result<Function> {
        let (mut locals, mut saved) = (Vec::new(), ty.params().len() as u32);
        for group in body.get_locals_reader()? {
            let (count, ty) = group?;
            locals.push((count, self.val_type(ty).map_err(anyhow::Error::msg)?));
            saved += count;
        }
        locals.extend(pays.then_some((1, ValType::I32)));
        let mut function = Function::new(locals);
        if pays {
            let result = match ty.results() {
                [] => BlockType::Empty,
                [wasmparser::ValType::I32] => BlockType::Result(ValType::I32),
                other => bail!("a function that asks the stack's guard gives {other:?}"),
            };
            let code = &mut function.instructions();
            code.global_get(STACK_POINTER).local_tee(saved).i32_const(TOLL_BYTES).i32_sub();
            code.global_set(STACK_POINTER).block(result);
        }
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            if let Operator::GlobalGet { global_index } = operator
                && let Some(value) = self.globals[global_index as usize]
            {
                function.instructions().i32_const(value as i32);
                continue;
            }
            if pays && operator == Operator::Return {
                function.instructions().local_get(saved).global_set(STACK_POINTER);
            }
            function.instruction(&self.instruction(operator).map_err(anyhow::Error::msg)?);
        }
        if pays {
            function.instructions().local_get(saved).global_set(STACK_POINTER).end();
        }
        Ok(function)
    }
}
