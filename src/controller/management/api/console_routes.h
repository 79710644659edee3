#pragma once

#include "controller/management/api/routes.h"

namespace dyad::api {

// Adds CORS to `handler`, so that a page from one controller can continue through the other. Any
// origin is allowed: the only credential is a bearer token, which a browser never adds by itself.
HttpsServer::Handler allow_cross_origin_requests(HttpsServer::Handler handler);

}  // namespace dyad::api
