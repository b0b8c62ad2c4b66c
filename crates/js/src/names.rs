//! Takes esbuild's helper for `--keep-names` out of a script's functions.
//!
//! esbuild wraps each function in a call of that helper, so a function's text would run only beside it.
//! A call goes if the language gives the same name by itself. Any other becomes the helper's own body.
//! Each line keeps its number.

use std::iter::successors;
use std::ops::Range;

use tree_sitter::{Node, Parser};

type Edit = (Range<usize>, String);

/// What the grammar lacks, with a text of the same length that it has: `using`, and a tagged template's escapes.
const STAND_INS: [(&str, &str); 4] =
    [("await using ", "      const "), ("using ", "const "), ("\\u", "__"), ("\\x", "__")];

/// The error is a warning, for a script that must keep its helper.
pub fn without_helper(source: &str) -> Result<String, String> {
    let mut edits = edits_for(source).map_err(|line| {
        format!(
            "app.js:{line}: the build cannot take esbuild's helper for `--keep-names` out of this code. \
             So the text of a function may call that helper, and fail elsewhere."
        )
    })?;
    edits.sort_by_key(|(range, _)| range.start);
    let (mut edited, mut copied) = (String::with_capacity(source.len()), 0);
    for (range, text) in edits {
        edited.extend([&source[copied..range.start], &text]);
        edited.extend(source[range.clone()].matches('\n'));
        copied = range.end;
    }
    Ok(edited + &source[copied..])
}

/// Or the line that it cannot read.
fn edits_for(source: &str) -> Result<Vec<Edit>, usize> {
    if !source.contains("Object.defineProperty") {
        return Ok(Vec::new());
    }
    let mut parser = Parser::new();
    parser.set_language(&tree_sitter_javascript::LANGUAGE.into()).expect("their versions fit");
    let mut parse = |text: &str| parser.parse(text, None).expect("nothing cancels it");
    let mut tree = parse(source);
    if tree.root_node().has_error() {
        tree = parse(&STAND_INS.iter().fold(source.to_owned(), |it, (a, b)| it.replace(a, b)));
    }
    let script = Script(source);
    let Some(helper) = script.helper(tree.root_node()) else { return Ok(Vec::new()) };
    if tree.root_node().has_error() {
        let inward =
            successors(Some(tree.root_node()), |it| parts(*it).into_iter().find(Node::has_error));
        return Err(inward.last().map_or(1, line_of));
    }
    let mut edits = Vec::new();
    // The nodes from the root down, each with the one before it.
    let (mut cursor, mut path) = (tree.walk(), vec![(tree.root_node(), None)]);
    loop {
        let before = if cursor.goto_first_child() {
            None
        } else {
            while !cursor.goto_next_sibling() {
                if !cursor.goto_parent() {
                    return Ok(edits);
                }
                path.pop();
            }
            path.pop().map(|it| it.0)
        };
        let node = cursor.node();
        if script.text(node) == script.text(helper) && node.kind() == "identifier" && node != helper
        {
            edits.extend(script.edit_use(node, &path).ok_or(line_of(node))?);
        }
        path.push((node, before));
    }
}

#[derive(Clone, Copy)]
struct Script<'a>(&'a str);

impl<'a> Script<'a> {
    fn text(self, node: Node) -> &'a str {
        &self.0[node.byte_range()]
    }

    /// The name in its declaration. It goes by the helper's body, as a minifier changes the name.
    fn helper(self, root: Node) -> Option<Node> {
        let declarations = parts(root).into_iter().filter(|it| it.kind() == "variable_declaration");
        let mut define = None;
        declarations.flat_map(parts).find_map(|declarator| {
            let [name, value] = parts(declarator)[..] else { return None };
            if self.text(value) == "Object.defineProperty" {
                define.get_or_insert(self.text(name));
            }
            let parameters = parts(value.child_by_field_name("parameters")?);
            let [target, given] =
                [parameters.first()?, parameters.get(1)?].map(|it| self.text(*it));
            let body = self.text(value.child_by_field_name("body")?).replace(' ', "");
            let body = body.replace("{value,", "{value:value,").replace("!0", "true");
            let wanted =
                format!("{}({target},\"name\",{{value:{given},configurable:true}})", define?);
            (body == wanted).then_some(name)
        })
    }

    /// Gives nothing for a use that esbuild would not write, as the name may then mean something else.
    fn edit_use(self, helper: Node, path: &[(Node, Option<Node>)]) -> Option<Vec<Edit>> {
        let above = |levels: usize| path[path.len().saturating_sub(levels)].0;
        let (call, holder) = (above(1), above(2));
        let [target, literal] = parts(call.child_by_field_name("arguments")?)[..] else {
            return None;
        };
        let wanted = (literal.kind() == "string").then(|| self.name(literal))?;
        let has_name = |named: Node, holder: Node| {
            let own = named.child_by_field_name("name").map(|it| self.text(it));
            own.or_else(|| self.name_given_by(holder)) == Some(wanted)
        };
        let remove = |range| (range, String::new());

        let is_statement = holder.kind() == "expression_statement";
        let declared =
            path[path.len() - 2].1.filter(|it| it.kind().ends_with("function_declaration"));
        Some(match target.kind() {
            "identifier"
                if is_statement
                    && self.text(target) == wanted
                    && declared.is_some_and(|it| has_name(it, holder)) =>
            {
                vec![remove(holder.byte_range())]
            }
            "this"
                if above(4).kind() == "class_static_block"
                    && parts(above(3)).len() == 1
                    && has_name(above(6), above(7)) =>
            {
                vec![remove(above(4).byte_range())]
            }
            "arrow_function" | "function_expression" | "generator_function"
                if has_name(target, holder) =>
            {
                vec![remove(helper.byte_range()), remove(target.end_byte()..literal.end_byte())]
            }
            _ => {
                let rest =
                    format!("\"name\", {{ value: {}, configurable: true }}", self.text(literal));
                vec![
                    (helper.byte_range(), "Object.defineProperty".into()),
                    (literal.byte_range(), rest),
                ]
            }
        })
    }

    /// The name that an anonymous function gets as the value in `holder`.
    fn name_given_by(self, holder: Node) -> Option<&'a str> {
        let field = match holder.kind() {
            "variable_declarator" => "name",
            "assignment_expression" | "assignment_pattern" | "object_assignment_pattern" => "left",
            "pair" => "key",
            "field_definition" => "property",
            _ => return None,
        };
        let place = holder.child_by_field_name(field)?;
        let is_name = place.kind().contains("identifier") || place.kind() == "string";
        is_name.then(|| self.name(place)).filter(|it| *it != "__proto__")
    }

    /// Without the quotes of a string.
    fn name(self, node: Node) -> &'a str {
        let text = self.text(node);
        if node.kind() == "string" { &text[1..text.len() - 1] } else { text }
    }
}

fn parts(node: Node) -> Vec<Node> {
    node.named_children(&mut node.walk()).filter(|it| !it.is_extra()).collect()
}

fn line_of(node: Node) -> usize {
    node.start_position().row + 1
}
