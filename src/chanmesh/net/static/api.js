// Requests to the server, each with a timeout. They are signed as http_auth.py defines.

const DEFAULT_TIMEOUT_MS = 5000;
const MAX_SIGNATURE_COUNT = 3;
const SIGNED_HEADERS = ["Content-Type", "Idempotency-Key", "If-Match"];

export class ApiError extends Error {
  constructor(status, body, mayBeRepeat) {
    super(body.error);
    this.status = status;
    this.body = body;
    this.isRefusal = status < 500 && !mayBeRepeat;
  }
}

const encodeText = (text) => new TextEncoder().encode(text);
const formatHex = (buffer) =>
  Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");

async function computeMac(token, ...fields) {
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", encodeText(token), algorithm, false, ["sign"]);
  return formatHex(await crypto.subtle.sign("HMAC", key, encodeText(JSON.stringify(fields))));
}

async function signRequest(token, instance, url, { method, headers, body = "" }) {
  const [path, query] = url.split("?");
  const nonce = crypto.randomUUID();
  const digest = formatHex(await crypto.subtle.digest("SHA-256", encodeText(body)));
  const values = SIGNED_HEADERS.map((name) => headers[name] ?? "");
  const fields = [method, `/${decodeURIComponent(path)}`, [...new URLSearchParams(query)], values, digest];
  return `${nonce}.${digest}.${await computeMac(token, "request", instance, nonce, ...fields)}`;
}

export class ApiClient {
  #prefix;
  #token;
  #instance = "";

  constructor(prefix, token) {
    this.#prefix = prefix;
    this.#token = token;
  }

  // A browser repeats a request whose connection closes, and the server then refuses the used signature.
  // `handleRepeat` is called if that may have happened.
  async #sendAuthorized(url, options, handleRepeat, signatureCount = 1) {
    const send = (Authorization) =>
      fetch(url, { ...options, headers: { ...options.headers, Authorization } });
    // Browsers offer HMAC only on loopback and over HTTPS.
    if (!crypto.subtle) return send(`Bearer ${encodeURI(this.#token)}`);
    const instance = this.#instance;
    const credentials = await signRequest(this.#token, instance, url, options);
    const response = await send(`Signed ${credentials}`);
    this.#instance = response.headers.get("Chanmesh-Instance") ?? this.#instance;
    if (response.status === 401) {
      if (instance) handleRepeat();
      const canRetry = signatureCount < MAX_SIGNATURE_COUNT;
      return canRetry ? this.#sendAuthorized(url, options, handleRepeat, signatureCount + 1) : response;
    }
    const proof = `proof=${await computeMac(this.#token, "response", credentials)}`;
    if (response.headers.get("Authentication-Info") !== proof) {
      throw new Error(`the reply (HTTP ${response.status}) is from a server that does not have the token`);
    }
    return response;
  }

  // Resolve to { body, revision }. The option `body` is text, by default JSON, and `revision` becomes If-Match.
  async sendRequest(method, resource, { body, contentType, revision, timeoutMs = DEFAULT_TIMEOUT_MS } = {}) {
    const headers = { "Content-Type": contentType ?? "application/json" };
    if (revision !== undefined) headers["If-Match"] = `"${revision}"`;
    if (method !== "GET") headers["Idempotency-Key"] = formatHex(crypto.getRandomValues(new Uint8Array(16)));
    let mayBeRepeat = false;
    const options = { method, headers, body, cache: "no-store", signal: AbortSignal.timeout(timeoutMs) };
    try {
      const response = await this.#sendAuthorized(this.#prefix + resource, options, () => (mayBeRepeat = true));
      const isText = response.ok && response.headers.get("Content-Type")?.startsWith("text/");
      const reply = await (isText ? response.text() : response.json());
      if (!response.ok) throw new ApiError(response.status, reply, mayBeRepeat);
      return { body: reply, revision: Number(response.headers.get("ETag")?.match(/\d+/)) };
    } catch (error) {
      throw options.signal.aborted ? new Error(`no reply within ${timeoutMs / 1000} s`) : error;
    }
  }

  async readResource(resource, options) {
    return (await this.sendRequest("GET", resource, options)).body;
  }

  // Resolve to null if the server has no answer to give.
  async readOptional(resource, options) {
    try {
      return await this.readResource(resource, options);
    } catch (error) {
      if (error.status === 404 || error.status === 503) return null;
      throw error;
    }
  }
}
