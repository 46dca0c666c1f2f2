"""Ed25519 arithmetic, for the keys and signatures that no library produces."""

from hashlib import sha512

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME)
IDENTITY = (0, 1)


def find_point(y):
    """Returns the point with this y and an even x, or None."""
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    root = pow(square, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    for x in (root, root * pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME) % FIELD_PRIME):
        if x * x % FIELD_PRIME == square:
            return FIELD_PRIME - x if x % 2 else x, y
    return None


def add_points(first, second):
    (x1, y1), (x2, y2) = first, second
    product = CURVE_D * x1 * x2 * y1 * y2
    return (
        (x1 * y2 + x2 * y1) * pow(1 + product, -1, FIELD_PRIME) % FIELD_PRIME,
        (y1 * y2 + x1 * x2) * pow(1 - product, -1, FIELD_PRIME) % FIELD_PRIME,
    )


def multiply_point(point, scalar):
    result = IDENTITY
    for bit in f"{scalar:b}":
        result = add_points(add_points(result, result), point if bit == "1" else IDENTITY)
    return result


def encode_scalar(value):
    return value.to_bytes(32, "little")


def encode_point(point):
    return encode_scalar(point[1] | point[0] % 2 << 255)


BASE_POINT = find_point(4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME)
ORDER_8_POINT = multiply_point(find_point(3), GROUP_ORDER)
assert multiply_point(ORDER_8_POINT, 4) != IDENTITY
# With both sign bits, and also with y not reduced.
SMALL_ORDER_ENCODINGS = [
    encode_scalar(y | sign << 255)
    for y in sorted(
        {multiply_point(ORDER_8_POINT, factor)[1] for factor in range(8)} | {FIELD_PRIME, FIELD_PRIME + 1}
    )
    for sign in (0, 1)
]
OFF_CURVE_ENCODING = encode_scalar(2)
MIXED_ORDER_ENCODING = encode_point(add_points(BASE_POINT, ORDER_8_POINT))


def compute_challenge(encoded_r, public_key, message):
    return int.from_bytes(sha512(encoded_r + public_key + message).digest(), "little") % GROUP_ORDER


def sign_message(secret_scalar, public_key, message, nonce, torsion=IDENTITY):
    encoded_r = encode_point(add_points(multiply_point(BASE_POINT, nonce), torsion))
    challenge = compute_challenge(encoded_r, public_key, message)
    return encoded_r + encode_scalar((nonce + challenge * secret_scalar) % GROUP_ORDER)


def sign_with_challenge_residue(secret_scalar, public_key, message, residue):
    """The challenge is `residue` modulo 8. With 0, the key's small-order component has no effect."""
    for nonce in range(1, 1000):
        signature = sign_message(secret_scalar, public_key, message, nonce)
        if compute_challenge(signature[:32], public_key, message) % 8 == residue:
            return signature
    raise AssertionError(f"no nonce gives residue {residue}")
