// A client of the management API that continues through either controller.

const queryTimeoutMs = 2000;
const changeTimeoutMs = 6000;

export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

function isTransient(error) {
  return !(error instanceof ApiError) || ["unavailable", "outcome_unknown"].includes(error.code);
}

function getOrigin(controller) {
  return `https://${controller.management_address}`;
}

export class ArrayClient {
  #token;
  // The first is the controller that gave the latest status.
  origins = [location.origin];

  constructor(token) {
    this.#token = token;
  }

  // Prefers a controller that is serving and reaches the enclosure.
  async fetchStatus() {
    let best = null;
    let lastError = null;
    for (const origin of this.origins) {
      try {
        const reply = await this.#sendRequest(origin, "GET", "/v1/status");
        best = best === null || reply.isCurrent ? { origin, ...reply } : best;
      } catch (error) {
        lastError = lastError instanceof ApiError ? lastError : error;
      }
      if (best?.isCurrent) {
        break;
      }
    }
    if (best === null) {
      throw lastError;
    }
    const advertised = best.body.controllers.map(getOrigin);
    this.origins = [...new Set([best.origin, location.origin, ...advertised])];
    return best.body;
  }

  // Returns null after any failure. Older firmware lacks some documents.
  async fetchOptionalDocument(path) {
    const reply = await this.#sendRequest(this.origins[0], "GET", path).catch(() => null);
    return reply?.body ?? null;
  }

  // Returns the origin of the other controller if it is serving and the browser cannot reach it.
  async findUnreachableOrigin({ controllers, reported_by }) {
    const partner = controllers.find(({ slot, serving }) => serving && slot !== reported_by);
    if (!partner) {
      return null;
    }
    const origin = getOrigin(partner);
    const options = { mode: "no-cors", signal: AbortSignal.timeout(queryTimeoutMs) };
    const response = await fetch(`${origin}/console/icon.svg`, options).catch(() => null);
    return response === null ? origin : null;
  }

  // Every attempt has the same key, so the change is applied at most once.
  async sendChange(path, method = "POST", body = undefined) {
    const headers = { "Idempotency-Key": crypto.randomUUID() };
    for (const origin of this.origins) {
      try {
        return (await this.#sendRequest(origin, method, path, headers, body)).body;
      } catch (error) {
        if (!isTransient(error)) {
          throw error;
        }
      }
    }
    throw new Error("No controller confirmed it, but it may have been applied.");
  }

  async #sendRequest(origin, method, path, headers = {}, requestBody = undefined) {
    const response = await fetch(origin + path, {
      method,
      body: JSON.stringify(requestBody),
      headers: { Authorization: `Bearer ${this.#token}`, ...headers },
      credentials: "omit",
      signal: AbortSignal.timeout(method === "GET" ? queryTimeoutMs : changeTimeoutMs),
    });
    const body = await response.json();
    if (!response.ok) {
      throw new ApiError(body.error);
    }
    return { body, isCurrent: response.headers.has("Dyad-Generation") };
  }
}
