export = require("internal/http-client").clientFor("https:");
