"""TLS 1.3 over memory buffers, through pyOpenSSL.

pyOpenSSL uses the OpenSSL inside the `cryptography` wheel, so the cost of a handshake does not depend on
the system's version. The `ssl` module on OpenSSL 3.0 has no post-quantum key exchange, and can take four
times the CPU time (journal/decisions/transport.md).
"""

from math import inf
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from OpenSSL import SSL, crypto

_RECORD_BYTES = 16384
_CIPHERTEXT_CHUNK_BYTES = 65536
_SSL_MODE_NO_AUTO_CHAIN = 0x8
"""From openssl/ssl.h. Without it, each handshake also sends and parses the authority's certificate."""


class TlsError(ConnectionError):
    """The handshake failed, a record is invalid, or the peer ended the session."""


class TlsContext:
    """Trusts the certificates of one authority, as a client or as a server. Sessions are never resumed.

    With `authority_pem` None, a client accepts any server. Raises ValueError if `authority_pem` is malformed.
    """

    def __init__(self, authority_pem: bytes | None, is_client_certificate_optional: bool = False) -> None:
        self._authorities = [] if authority_pem is None else x509.load_pem_x509_certificates(authority_pem)
        self._is_client_certificate_optional = is_client_certificate_optional
        self._identity_pem: bytes | None = None
        self._context = self._create_context()

    def load_identity(self, path: Path) -> None:
        """Present the private key and the certificate in the PEM file `path` in later handshakes."""
        self._identity_pem = path.read_bytes()
        self._context = self._create_context()  # pyOpenSSL forbids changes to a context that has been used.

    def load_authorities(self, authority_pem: bytes) -> None:
        """Trust exactly the certificates in `authority_pem` in later handshakes."""
        self._authorities = x509.load_pem_x509_certificates(authority_pem)
        self._context = self._create_context()

    def create_session(self, is_server: bool, server_name: str | None = None) -> "TlsSession":
        """With `server_name`, the server's certificate must list exactly that DNS name."""
        connection = SSL.Connection(self._context)
        if is_server:
            connection.set_accept_state()
        else:
            connection.set_connect_state()
        return TlsSession(connection, server_name if self._authorities else None)

    def _create_context(self) -> SSL.Context:
        context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_3_VERSION)
        context.set_options(SSL.OP_NO_TICKET)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
        context.set_mode(SSL.MODE_RELEASE_BUFFERS | _SSL_MODE_NO_AUTO_CHAIN)
        if self._authorities:
            store = context.get_cert_store()
            assert store is not None
            for certificate in self._authorities:
                store.add_cert(crypto.X509.from_cryptography(certificate))
            required = 0 if self._is_client_certificate_optional else SSL.VERIFY_FAIL_IF_NO_PEER_CERT
            context.set_verify(SSL.VERIFY_PEER | required)
        if (pem := self._identity_pem) is not None:
            context.use_certificate(x509.load_pem_x509_certificate(pem))
            context.use_privatekey(serialization.load_pem_private_key(pem, None))  # type: ignore[arg-type]
        return context


class TlsSession:
    """One end of a connection. After a `TlsError`, only `take_ciphertext` may be called, for the alert."""

    __slots__ = ("_connection", "_server_name", "peer_certificate", "peer_expires_at")

    def __init__(self, connection: SSL.Connection, server_name: str | None) -> None:
        self.peer_certificate = b""
        """DER. Empty during the handshake, and if an optional client certificate is absent."""
        self.peer_expires_at = inf
        self._connection = connection
        self._server_name = server_name

    @property
    def key_exchange_group(self) -> str | None:
        return self._connection.get_group_name()

    def feed_ciphertext(self, data: bytes) -> None:
        self._connection.bio_write(data)

    def take_ciphertext(self) -> bytes:
        chunks: list[bytes] = []
        try:
            while not chunks or len(chunks[-1]) == _CIPHERTEXT_CHUNK_BYTES:
                chunks.append(self._connection.bio_read(_CIPHERTEXT_CHUNK_BYTES))
        except SSL.WantReadError:
            pass
        return b"".join(chunks)

    def continue_handshake(self) -> bool:
        """Return whether the handshake is complete and the peer is verified."""
        try:
            self._connection.do_handshake()
        except SSL.WantReadError:
            return False
        except SSL.Error as error:
            raise _translate_error(error) from error
        peer = self._connection.get_peer_certificate()
        certificate = b"" if peer is None else crypto.dump_certificate(crypto.FILETYPE_ASN1, peer)
        if self._server_name is not None and self._server_name not in _list_dns_names(certificate):
            self.take_ciphertext()  # Discard this end's certificate, which is for the named server only.
            raise TlsError(f"hostname mismatch: the server's certificate lacks {self._server_name!r}")
        self.peer_certificate = certificate
        if certificate:
            self.peer_expires_at = x509.load_der_x509_certificate(certificate).not_valid_after_utc.timestamp()
        return True

    def read(self) -> bytes:
        """Return the plaintext of all complete records."""
        chunks = []
        try:
            while True:
                chunks.append(self._connection.recv(_RECORD_BYTES))
        except SSL.WantReadError:
            return b"".join(chunks)
        except SSL.Error as error:
            raise _translate_error(error) from error

    def write(self, data: bytes) -> None:
        try:
            self._connection.sendall(data)
        except SSL.Error as error:
            raise _translate_error(error) from error


def _list_dns_names(certificate: bytes) -> list[str]:
    extensions = x509.load_der_x509_certificate(certificate).extensions
    try:
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except x509.ExtensionNotFound:
        return []
    return names.get_values_for_type(x509.DNSName)


def _translate_error(error: SSL.Error) -> TlsError:
    """A plain `SSL.Error` holds OpenSSL's error queue, as (library, function, reason) tuples."""
    if isinstance(error, SSL.ZeroReturnError):
        return TlsError("closed by the peer")
    if type(error) is SSL.Error and error.args:
        return TlsError("TLS: " + "; ".join(reason for *_, reason in error.args[0]))
    return TlsError(f"TLS: {error!r}")
