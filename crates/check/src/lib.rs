//! Promise checkers over client histories.
