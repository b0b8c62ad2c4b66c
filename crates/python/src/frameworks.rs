//! The frameworks that a build imports before it looks at the project.
//!
//! That leaves the same pages and the same archive in all projects with the same versions of those packages.
//! So they can have a base in common.

pub struct Framework {
    /// The first decides whether a project has the framework. With the others, they are all that it imports.
    pub packages: &'static [&'static str],
    pub modules: &'static str,
}

/// A project gets the first that it has.
pub const FRAMEWORKS: [Framework; 4] = [
    Framework {
        packages: &["django", "asgiref", "sqlparse"],
        modules: "django.core.wsgi django.core.asgi django.db.models django.db.backends.base.base django.forms \
            django.http django.shortcuts django.template.backends.django django.template.defaulttags \
            django.template.loader_tags django.urls django.views.generic django.middleware.common \
            django.middleware.csrf django.middleware.security django.utils.translation.trans_real",
    },
    Framework {
        packages: &[
            "fastapi",
            "annotated_doc",
            "annotated_types",
            "anyio",
            "idna",
            "opentelemetry_api",
            "pydantic",
            "pydantic_core",
            "starlette",
            "typing_extensions",
            "typing_inspection",
        ],
        modules: "fastapi fastapi.responses fastapi.security anyio._backends._asyncio",
    },
    Framework {
        packages: &[
            "flask",
            "blinker",
            "click",
            "itsdangerous",
            "jinja2",
            "markupsafe",
            "werkzeug",
        ],
        modules: "flask",
    },
    Framework { packages: &["jinja2", "markupsafe"], modules: "jinja2" },
];

/// Whether a package with these `entry_points.txt` must be seen while a framework is imported.
pub fn has_plugin(entry_points: &str) -> bool {
    entry_points.lines().any(|it| it.starts_with("[pydantic]") || it.starts_with("[opentelemetry_"))
}
