"""The encoder of all-mpnet-base-v2 in NumPy, since PyTorch is a large download for twelve layers."""

import numpy as np
from huggingface_hub import hf_hub_download
from safetensors.numpy import load_file

from bench.tables import Floats, Ids

MODEL = "sentence-transformers/all-mpnet-base-v2"
LAYERS, HEADS, HEAD_DIMS = 12, 12, 64
FIRST_POSITION = 2


def _buckets(length: int) -> Ids:
    """For each pair of tokens, its row in the table of biases. Beyond 8 tokens, distances share rows."""
    ahead = np.arange(length) - np.arange(length)[:, None]
    distance = np.abs(ahead)
    far = 8 + (2 * np.log2(distance.clip(min=8) / 8)).astype(np.int64)
    return np.asarray(np.where(distance < 8, distance, far.clip(max=15)) + 16 * (ahead > 0))


def _gelu(x: Floats) -> Floats:
    """The form with tanh, which is within 0.0005 of the model's own."""
    return np.asarray(0.5 * x * (1 + np.tanh(0.7978846 * x * (1 + 0.044715 * x * x))))


class Encoder:
    def __init__(self) -> None:
        self._weights: dict[str, Floats] = load_file(hf_hub_download(MODEL, "model.safetensors"))

    def __call__(self, tokens: Ids) -> Floats:
        """The last states of a batch of sentences of one length."""
        length = tokens.shape[1]
        x = self._weights["embeddings.word_embeddings.weight"][tokens]
        x += self._weights["embeddings.position_embeddings.weight"][FIRST_POSITION:][:length]
        x = self._normalise(x, "embeddings")
        bias = self._weights["encoder.relative_attention_bias.weight"][_buckets(length)].transpose(2, 0, 1)
        for layer in (f"encoder.layer.{index}" for index in range(LAYERS)):
            x = self._normalise(x + self._attend(x, f"{layer}.attention.attn", bias), f"{layer}.attention")
            wide = _gelu(self._dense(x, f"{layer}.intermediate.dense"))
            x = self._normalise(x + self._dense(wide, f"{layer}.output.dense"), f"{layer}.output")
        return x

    def _dense(self, x: Floats, name: str) -> Floats:
        rows = x.reshape(-1, x.shape[-1]) @ self._weights[f"{name}.weight"].T
        return rows.reshape(*x.shape[:2], -1) + self._weights[f"{name}.bias"]

    def _normalise(self, x: Floats, name: str) -> Floats:
        x = np.asarray((x - x.mean(axis=-1, keepdims=True)) / np.sqrt(x.var(axis=-1, keepdims=True) + 1e-5))
        return x * self._weights[f"{name}.LayerNorm.weight"] + self._weights[f"{name}.LayerNorm.bias"]

    def _attend(self, x: Floats, name: str, bias: Floats) -> Floats:
        by_head = (*x.shape[:2], HEADS, HEAD_DIMS)
        q, k, v = (self._dense(x, f"{name}.{part}").reshape(by_head).swapaxes(1, 2) for part in "qkv")
        scores = q @ k.swapaxes(2, 3) / HEAD_DIMS**0.5 + bias
        shares = np.exp(scores - scores.max(axis=-1, keepdims=True))
        mixed = shares / shares.sum(axis=-1, keepdims=True) @ v
        return self._dense(mixed.swapaxes(1, 2).reshape(x.shape), f"{name}.o")
