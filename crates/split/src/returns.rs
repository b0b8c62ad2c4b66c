//! Finds the calls after which a guest's turn must be able to end.
//!
//! Wasmtime checks the time where a function or a loop begins, and not where a call returns. So a guest
//! could work for as long as it likes on its way back from a recursion, or in a row of the host's functions.

use wasmparser::{CodeSectionReader, Operator};

use crate::sections::Section;

/// A module's functions are ranked so that each comes after those that it calls, but for the calls that
/// close a cycle. Between two checks, returns thus only lead to higher ranks, and no function's code runs twice.
pub(crate) struct Returns {
    /// None for a function that may be the host's, or may leave its return to any other.
    ranks: Vec<Option<usize>>,
}

impl Returns {
    pub fn of(code: Section<'_>, imports: usize) -> Option<Returns> {
        let (mut callees, mut is_plain) = (vec![Vec::new(); imports], vec![false; imports]);
        for body in CodeSectionReader::new(code.reader()).ok()? {
            let (mut own, mut has_tail_call) = (Vec::new(), false);
            for operator in body.ok()?.get_operators_reader().ok()? {
                match operator.ok()? {
                    Operator::Call { function_index } => own.push(function_index as usize),
                    Operator::ReturnCall { .. }
                    | Operator::ReturnCallIndirect { .. }
                    | Operator::ReturnCallRef { .. } => has_tail_call = true,
                    _ => {}
                }
            }
            callees.push(own);
            is_plain.push(!has_tail_call);
        }
        let (mut ranks, mut is_met) = (vec![None; callees.len()], vec![false; callees.len()]);
        let (mut path, mut unvisited, mut rank) = (Vec::<usize>::new(), 0..callees.len(), 0);
        loop {
            let next = match path.last() {
                Some(caller) => callees[*caller].pop(),
                None => unvisited.next(),
            };
            match next {
                Some(function) if std::mem::replace(&mut is_met[function], true) => {}
                Some(function) => path.push(function),
                None => {
                    let Some(function) = path.pop() else { return Some(Returns { ranks }) };
                    rank += 1;
                    ranks[function] = is_plain[function].then_some(rank);
                }
            }
        }
    }

    pub fn needs_check(&self, caller: usize, operator: &Operator) -> bool {
        match operator {
            Operator::Call { function_index } => {
                let callee = self.ranks[*function_index as usize];
                callee.is_none() || callee >= self.ranks[caller]
            }
            Operator::CallIndirect { .. } | Operator::CallRef { .. } => true,
            _ => false,
        }
    }
}
