nearjoin_layer(base spdlog::spdlog Arrow::arrow_shared)
